"""Judges every refusal. Only trouble among the cell that was asked and the key's replicas can excuse one."""

import itertools
from collections.abc import Collection

import keys
from layout import CORES, HOLDS, SHIPS
from record import Fault, Op
from timeline import GRACE, HARD, TROUBLE, Timeline
from verdicts import Verdicts

BEHIND = ("BEHIND", "OVERLOAD")
REFUSALS = ("NOREPLICA", *BEHIND, "NOTREADY", "UNCERTAIN")
WRITES = ("add", "remove", "clear", "bulk", "stock-add")
ONE_HOME = ("kill", "term", "pause", "slow-disk")  # faults that leave all other cells and links sound
DEADLINE = 3.2  # 2.9 s, and some slack for the checker's own turn on a processor
LEFT_AFTER = 2  # by when the others have left a home with a slow disk
OVERLOAD_LASTS = 3  # after a flood, by docs/clients.md
OVERDUE = 53  # from when a default read may wait for a backlog, by docs/reading-ahead.md
AFTERMATH = 16  # for how long reads may wait after a link's trouble, by docs/reading-ahead.md


def makes_a_document(op: Op) -> bool:
    return op.verb == "add" and keys.decides(op.key, op.mark)


def reads(op: Op) -> bool:
    """Whether it follows the rule for reads."""
    return op.verb in ("read", "clear") or makes_a_document(op)


def goes_to_a_leader(op: Op) -> bool:
    """`GETDEL` and `JSON.SET … NX` are the rounds' only deciding commands."""
    decides = makes_a_document(op) or (op.verb == "clear" and keys.kind_of(op.key) == "tally")
    return decides and op.cell in CORES and op.mode != "LOCAL"


class RefusalJudge:
    def __init__(self, time: Timeline, out: Verdicts, tries: dict[str, list[Op]]) -> None:
        self.time, self.out, self.tries = time, out, tries

    def trouble(self, cells: Collection[str], op: Op, since: float) -> list[Fault]:
        """What befell those cells in that many seconds before the request, or during it."""
        return [f for f in self.time.faults(cells, op.sent - since, op.done, TROUBLE) if not self.time.is_orderly(f)]

    def judge(self, op: Op, follows_a_wait: bool, spender: Op | None) -> None:
        """`spender` is a write of the same pipeline that used up the time which that gets as a whole."""
        if op.verb == "list":
            return self.judge_listing(op, follows_a_wait)
        if op.verb not in (*WRITES, "read"):
            return
        first = self.tries[op.token][0] if op.is_repeat and op.token else op
        is_held = self.time.has_held(op.cell, op.key, op.done) and not goes_to_a_leader(op)
        if op.is_repeat:
            is_kept = not self.time.may_be_forgotten([first, op])
            is_held &= first is not op and self.time.keepers(first) == {op.cell} and is_kept
        promise = "P9" if is_held else "P22"
        self.out.checked[promise] += 1
        if not op.reply.startswith(REFUSALS):
            return
        if op.reply.startswith("NOREPLICA") and not is_held:
            if self.has_home_in_reach(op):
                excuse = "X9" * self.time.was_overloaded(op.sent - GRACE, op.done)
                self.out.broken("P19", excuse, "NOREPLICA, with a home in reach", op)
            return
        excuse = self.excuse_for_load(op) or (self.excuse_for_held(op) if is_held else self.excuse_for_forwarded(op))
        if not excuse and follows_a_wait and not op.reply.startswith("NOREPLICA"):
            excuse = "X57"
        if not excuse and spender and not is_held and op.reply.startswith((*BEHIND, "UNCERTAIN")):
            spenders = self.excuse_for_forwarded(spender)
            excuse = spenders * (spenders in ("X60", "X71") and op.done - op.sent < DEADLINE)
        excuse = self.admissible(op, excuse or self.excuse_for_transaction(op))
        what = "a cell refuses a key that it holds" if is_held else "a request is refused, with its replicas sound"
        self.out.broken(promise, excuse, what, op)

    def judge_listing(self, op: Op, follows_a_wait: bool) -> None:
        """It fails only for a range that is out of reach or overdue, or under `STRICT` for one that is behind."""
        time = self.time
        if not op.reply.startswith(REFUSALS):
            return
        cells = {op.cell, *time.homes_of_tag(op.key[:3]), *(ship for ship in SHIPS if op.mode == "STRICT")}
        trouble = self.trouble(cells, op, AFTERMATH) or time.refilling(cells, op.sent, op.done)
        is_behind = op.mode == "STRICT" and time.is_moving(op.sent - GRACE, op.done)
        holders = [ship for ship in SHIPS if op.key.startswith(HOLDS[ship])]
        returns = [
            thin
            for backlog in time.faults(holders, op.sent, op.done, ("backlog",))
            for thin in time.faults([*backlog.cells, *CORES], op.sent, op.done, ("slow",))
            if thin.cells == backlog.cells and thin.start + OVERDUE < op.done
        ]
        is_behind |= bool(returns) and op.mode == "MERGED" and op.reply.startswith("BEHIND a backlog")
        excuse = self.admissible(op, "X45" if trouble or is_behind else "X57" * follows_a_wait)
        self.out.broken("P25", excuse, "a listing is refused, with every range in reach", op)

    def admissible(self, op: Op, excuse: str) -> str:
        """Only load excuses `OVERLOAD`."""
        return (self.excuse_for_load(op) if op.reply.startswith("OVERLOAD") else excuse) or self.excuse_for_crowding(op)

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
        return "X62" * bool(self.trouble(cells, op, AFTERMATH) or time.refilling(cells, op.sent, op.done))

    def excuse_for_load(self, op: Op) -> str:
        homes = self.time.homes_of_tag(op.key[:3]) if op.verb == "list" else self.time.homes(op.key, op.done)
        floods = self.time.faults(homes | {op.cell}, op.sent - OVERLOAD_LASTS, op.done, ("load",))
        return "X79" * bool(floods and op.reply.startswith(BEHIND))

    def may_need(self, op: Op, outage: Fault) -> bool:
        """Whether the request may have been on its way to that home, or needs what only that home may have."""
        if outage.kind == "slow-disk":
            return op.sent < outage.start + LEFT_AFTER
        start, noticed = outage.start - 1, outage.start + GRACE
        if op.verb != "read" and op.sent < noticed:
            return True
        history = self.time.histories.get(op.key)
        writes = (*itertools.chain(*history.adds.values(), *history.removals.values()),) if history else ()
        return any(start < write.done and write.sent < min(noticed, op.done) for write in writes)

    def excuse_for_forwarded(self, op: Op) -> str:
        time = self.time
        cells = time.homes(op.key, op.done) | {op.cell}
        trouble = self.trouble(cells, op, 3 * GRACE)
        if op.is_repeat and self.may_be_in_doubt(op, trouble):
            return "X63"
        if losses := time.refilling(cells, op.sent, op.done):
            return "X54" if losses[0].kind == "wipe" else "X56"
        if trouble and all(f.kind == "dead-home" and f.start < op.sent - GRACE and op.done < f.end for f in trouble):
            return ""
        if len(trouble) == 1 and trouble[0].kind in ONE_HOME and op.cell not in trouble[0].cells:
            if self.may_need(op, trouble[0]) or time.is_moving(op.sent - GRACE, op.done):
                return "X71"
            return self.excuse_for_waiting(op) if reads(op) and op.mode == "STRICT" else ""
        edges = [at for f in trouble for at in (f.start, f.end)]
        is_steady = all(f.effect in HARD for f in trouble) and not any(op.sent - 8 < at < op.done for at in edges)
        if trouble and not (is_steady and self.has_home_in_reach(op)):
            return "X60" if all(f.effect == "disk" for f in trouble) else "X71"
        return self.excuse_for_waiting(op) if reads(op) else ""

    def may_be_in_doubt(self, repeat: Op, trouble: list[Fault]) -> bool:
        """Whether a home that may alone know of an earlier try is out of reach, or has lost that with its disk."""
        time = self.time
        earlier = [op for op in self.tries[repeat.token] if op is not repeat and op.sent <= repeat.sent]
        ran = [op for op in earlier if op.outcome != "refused"]

        def is_reply_lost(op: Op) -> bool:
            losses = time.faults(time.keepers(op) | {op.cell}, op.sent, repeat.done, ("loss",))
            return any(op.done > loss.copied or op.outcome != "ok" for loss in losses)

        if repeat.reply.startswith("UNCERTAIN") and any(map(is_reply_lost, ran)):
            return True
        return any(
            op.done > fault.start - GRACE and (fault.pairs or {*fault.cells} & {op.cell, *time.keepers(op)})
            for op in ran
            for fault in trouble
        )

    def excuse_for_held(self, op: Op) -> str:
        time = self.time
        for loss in time.refilling([op.cell], op.sent, op.done):
            if loss.kind in ("wipe", "damage"):
                return "X54"
            if not time.is_dark(op.cell, loss.end, op.done):
                return "X56"
            return "X55" * (op.sent < loss.end + 8)
        starts = time.faults([op.cell], op.sent - (4 if op.cell in SHIPS else 10), op.done, ("down",))
        if any(f.kind != "pause" and not time.is_orderly(f) for f in starts):
            return "X55"
        if op.reply.startswith(("NOREPLICA", "NOTREADY")):
            return ""
        for fault in time.faults([op.cell], op.sent - GRACE, op.done, ("disk",)):
            is_past_the_sync = fault.kind == "failed-disk" and op.sent > fault.start + GRACE
            if not (is_past_the_sync and op.reply.startswith("UNCERTAIN")):
                return "X60"
        if op.reply.startswith(BEHIND) and reads(op) and (excuse := self.excuse_for_waiting(op)):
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
        has_waited = op.done - op.sent >= 0.7 or op.reply.startswith("OVERLOAD")  # or it stood behind one that had
        if not has_waited or not self.time.was_overloaded(op.sent, op.done):
            return ""
        return "X12" if self.time.is_moving(op.sent - 1, op.done + 1) else "X9"
