"""Judges every refusal. Only trouble among the cell that was asked and the key's replicas can excuse one."""

import math

import keys
from layout import CORES, SHIPS
from record import Fault, Op
from timeline import GRACE, HARD, TROUBLE, Timeline
from verdicts import Verdicts

BEHIND = ("BEHIND", "OVERLOAD")  # whatever excuses the first excuses the second
REFUSALS = ("NOREPLICA", *BEHIND, "NOTREADY", "UNCERTAIN")
WRITES = ("add", "remove", "clear", "bulk", "stock-add")
DEADLINE = 3.2  # 2.9 s, and some slack for the checker's own turn on a processor
AFTERMATH = 16  # for how long reads may wait after a link's trouble, by docs/reading-ahead.md


def are_clean_stops(faults: list[Fault]) -> bool:
    return all(fault.kind == "term" for fault in faults)


class RefusalJudge:
    def __init__(self, time: Timeline, out: Verdicts) -> None:
        self.time, self.out = time, out

    def judge(self, op: Op, follows_a_wait: bool, spender: Op | None) -> None:
        """`spender` is a write of the same pipeline that used up the time which that gets as a whole."""
        if op.verb == "list":
            return self.judge_listing(op, follows_a_wait)
        if op.verb not in (*WRITES, "read"):
            return
        is_held = self.time.has_held(op.cell, op.key, op.done) and not op.is_repeat
        promise = "P9" if is_held else "P22"
        self.out.checked[promise] += 1
        if not op.reply.startswith(REFUSALS):
            return
        if op.reply.startswith("NOREPLICA") and not is_held:
            if self.has_home_in_reach(op):
                excuse = "X9" * self.time.was_overloaded(op.sent - GRACE, op.done)
                self.out.broken("P19", excuse, "NOREPLICA, with a home in reach", op)
            return
        excuse = self.excuse_for_held(op) if is_held else self.excuse_for_forwarded(op)
        if not excuse and follows_a_wait and not op.reply.startswith("NOREPLICA"):
            excuse = "X57"
        if not excuse and spender and not is_held and op.reply.startswith((*BEHIND, "UNCERTAIN")):
            spenders = self.excuse_for_forwarded(spender)
            excuse = spenders * (spenders in ("X71", "X79") and op.done - op.sent < DEADLINE)
        excuse = excuse or self.excuse_for_transaction(op) or self.excuse_for_crowding(op)
        what = "a cell refuses a key that it holds" if is_held else "a request is refused, with its replicas sound"
        self.out.broken(promise, excuse, what, op)

    def judge_listing(self, op: Op, follows_a_wait: bool) -> None:
        """It fails only for a range that is out of reach, or under `STRICT` for one that is behind."""
        time = self.time
        if not op.reply.startswith(REFUSALS):
            return
        cells = {op.cell, *time.homes_of_tag(op.key[:3]), *(ship for ship in SHIPS if op.mode == "STRICT")}
        trouble = time.faults(cells, op.sent - AFTERMATH, op.done, TROUBLE) or time.refilling(cells, op.sent, op.done)
        is_behind = op.mode == "STRICT" and time.is_moving(op.sent - GRACE, op.done)
        excuse = "X45" if trouble or is_behind else "X57" * follows_a_wait or self.excuse_for_crowding(op)
        self.out.broken("P25", excuse, "a listing is refused, with every range in reach", op)

    def has_home_in_reach(self, op: Op) -> bool:
        time = self.time
        homes = [cell for cell in CORES if cell != op.cell and time.has_held(cell, op.key, op.done)]
        spells = (spell for home in homes for spell in time.spells(op.cell, home, TROUBLE))
        is_filled = not time.refilling([op.cell], op.sent, op.done)
        return is_filled and any(since + GRACE < op.sent and op.done < to for since, to in spells)

    def excuse_for_waiting(self, op: Op) -> str:
        """Why a read may have had to wait for its key."""
        time = self.time
        if op.mode == "LOCAL" or time.is_dark(op.cell, op.sent - GRACE - 1, op.done):
            return ""
        cells = time.replicas(op.key, op.done) | {op.cell}
        if time.faults(cells, op.sent - 30, op.done, ("backlog", "slow")):
            return "X61"
        is_troubled = time.faults(cells, op.sent - AFTERMATH, op.done, TROUBLE)
        return "X62" * bool(is_troubled or time.refilling(cells, op.sent, op.done))

    def excuse_for_forwarded(self, op: Op) -> str:
        time = self.time
        cells = time.homes(op.key, op.done) | {op.cell}
        trouble = time.faults(cells, op.sent - 3 * GRACE, op.done, TROUBLE)
        if op.is_repeat:  # The home that ran it may be out of reach, or its reply lost with a disk.
            replicas = time.replicas(op.key, op.done) | {op.cell}
            is_lost = op.reply.startswith("UNCERTAIN") and time.faults(replicas, -math.inf, op.done, ("loss",))
            if trouble or is_lost:
                return "X79" if are_clean_stops(trouble) and not is_lost else "X63"
        if losses := time.refilling(cells, op.sent, op.done):
            return "X54" if losses[0].kind == "wipe" else "X56"
        if trouble and all(f.kind == "dead-home" and f.start < op.sent - GRACE and op.done < f.end for f in trouble):
            return ""
        edges = [at for f in trouble for at in (f.start, f.end)]
        is_steady = all(f.effect in HARD for f in trouble) and not any(op.sent - 8 < at < op.done for at in edges)
        if trouble and not (is_steady and self.has_home_in_reach(op)):
            return "X60" if all(f.effect == "disk" for f in trouble) else "X79" if are_clean_stops(trouble) else "X71"
        return self.excuse_for_waiting(op) if op.verb in ("read", "clear") else ""

    def excuse_for_held(self, op: Op) -> str:
        time = self.time
        for loss in time.refilling([op.cell], op.sent, op.done):
            if loss.kind in ("wipe", "damage"):
                return "X54"
            if not time.is_dark(op.cell, loss.end, op.done):
                return "X56"
            return "X55" * (op.sent < loss.end + 8)
        starts = time.faults([op.cell], op.sent - (4 if op.cell in SHIPS else 10), op.done, ("down",))
        if any(f.kind != "pause" for f in starts):
            return "X55"
        if op.reply.startswith(("NOREPLICA", "NOTREADY")):
            return ""
        for fault in time.faults([op.cell], op.sent - GRACE, op.done, ("disk",)):
            is_past_the_sync = fault.kind == "failed-disk" and op.sent > fault.start + GRACE
            if not (is_past_the_sync and op.reply.startswith("UNCERTAIN")):
                return "X60"
        if op.reply.startswith(BEHIND) and op.verb in ("read", "clear") and (excuse := self.excuse_for_waiting(op)):
            return excuse if op.verb == "read" else "X57"
        is_troubled = time.faults(time.homes(op.key, op.done) | {op.cell}, op.sent - GRACE, op.done, TROUBLE)
        has_forwarded = op.cell in CORES and not time.serves(op.cell, op.key, op.sent - GRACE)
        return "X59" * bool(op.reply.startswith(BEHIND) and is_troubled and has_forwarded)

    def excuse_for_transaction(self, op: Op) -> str:
        """The first one on a split tag waits for the map to join the tag, and for its data to move."""
        time = self.time
        is_multi = op.verb == "clear" or (op.verb != "bulk" and op.key[3] == ":" and keys.kind_of(op.key) == "pair")
        may_be_joining = time.is_moving(op.sent - 1, op.done + 1) or time.faults(CORES, op.sent - GRACE, op.done, HARD)
        is_split = time.had("split", before=op.done)
        return "X65" * bool(is_multi and op.reply.startswith(BEHIND) and is_split and may_be_joining)

    def excuse_for_crowding(self, op: Op) -> str:
        if op.done - op.sent < 0.7 or not self.time.was_overloaded(op.sent, op.done):
            return ""
        return "X12" if self.time.is_moving(op.sent - 1, op.done + 1) else "X9"
