"""Judges the looks at large keys. Nothing excuses a torn one."""

from collections import defaultdict

from large import KEPT, WIDTH
from layout import CELLS
from record import Look, Record
from verdicts import Verdicts


def judge_large(record: Record, out: Verdicts) -> None:
    for look in (*record.looks, *record.final_looks):
        judge_look(look, f"at {look.at - record.start:.3f} {look.cell} shows {look.key}", out)
    finals: dict[str, dict[str, object]] = defaultdict(dict)
    for look in record.final_looks:
        finals[look.key][look.cell] = look.batches
    for key in {look.key for look in (*record.looks, *record.final_looks)}:
        out.checked["P3"] += 1
        if any(cell not in finals[key] or finals[key][cell] != finals[key][CELLS[0]] for cell in CELLS):
            out.broken("P3", "", f"the cells end with {key} as {finals[key]}")


def judge_look(look: Look, where: str, out: Verdicts) -> None:
    out.checked["P59"] += 1
    torn = {batch: count for batch, count in (look.batches or {}).items() if count != WIDTH}
    if torn or look.members % WIDTH:
        out.broken("P59", "", f"{where} with {look.members} members, where each command has {WIDTH}: {torn or ''}")
        return
    by_writer: dict[int, list[int]] = defaultdict(list)
    for writer, batch in sorted(look.batches or ()):
        by_writer[writer].append(batch)
    for writer, batches in by_writer.items():
        out.checked["P8"] += 1
        if len(batches) > KEPT + 1 or batches[-1] - batches[0] >= len(batches):
            out.broken("P8", "", f"{where} with the batches {batches} of writer {writer}, which it never left so")
