# The map takes away the borders of released holds

## Problem

Each hold cut two borders into the map for good. With a new tag for each job, a job took 74, 113, 177 and 225 ms of three depots' processors, hundred by hundred. A fleet makes 12,000 a year.

## Options

| option | verdict |
| --- | --- |
| Review only the ranges that a change touches | A dozen parts of the mesh walk all ranges, and each version's digest and seal cover the whole map. So it would still grow, and so would every ship's copy. Not built. |
| Join in the change that removes the last holder | The map cannot see a keeper in mid-fold, a home in doubt or a dark replica. |
| **The keeper asks for it, when all is calm** | Chosen. |

The map joins two ranges only if each replica is active in both, since the same version and in the same term. The joined range has a new list version, which voids every request that rested on a part.

## What had relied on ranges only splitting

| what | now |
| --- | --- |
| An old disk is listed again to hand over its writes, but only in ranges that it was wholly granted. | The map cuts the range at the borders of the grant. A stolen cell can name no others. |
| A leaver dropped a range only if its note covered all of it. | It drops what the note covers. |
| A field cell could speak for any range that its grant overlapped. | The grant must enclose it. |
| A purse is named by its holder's term in the range. | The joined range has the later term of each cell that has left. That cell is listed in neither, so no live purse changes its name. |
| A home's doubts were looked up at the range's start. | It takes the gravest in the range. |
| The wait after a lost replica was found by an enclosing range, and would have begun again at each join. | The least wait of the parts goes on, and no join is asked for during one. |
| Routes kept their borders until a restart. | They are joined as those inside a tag are. |

## What stays

- A border between two ranges whose rounds are never closed at the same time. Joining open rounds would begin their wait of a horizon again, and frequent jobs would keep them from ever closing.
- A border between united slots whose homes came at different times, until those have moved again. The version that listed a home names its purse.
- Each cell's `granted`, and its ended term in each slot that it has left.

## Ships that a change does not concern

A ship got a diff for nearly every step of another ship's job. Changes that touch no slot, home, setting, pin, core cell or range of its own now wait half as long as such changes have kept coming, up to 8 s.
A single change still goes at once, so that an operator sees it everywhere. A ship with neighbours passes the map on, and waits for none.

**A write from just before a join** has raised only its part of the joined range, and the fleet went by the least that is known in a range. So `unsent_writes` and `lost_writes` overlooked it.
A raise at the join would not cover an earlier run's write, nor a ship that links before it has the map. The fleet now also follows up to 64 parts of each range (`writes_in` in `fleet/unsent.rs`). Test: `joins::a_write_from_just_before_…`.

## Users

Each change sent the signed table whole: 31 to 55 kB with 300 users. A ship now gets the entries after the revision that it has named, joins them into its own table, and checks the signature on the result.
If the digest differs, as after a lost history, it asks for the whole. One new password takes 2.4 kB with one user or 300, and adding those took 0.7 MB in place of 6.3.

## A year, and what still wears

`scripts/bench_age.py`, on four depots and two ships: 52 restarts of each, 208 moves and 312 users. Each figure is the aged cluster's processor time over a new one's, from medians of three turns on a crowded machine.

| jobs | the voters' log has | a request | a hold and its release | a return |
| --- | --- | --- | --- | --- |
| 104 | the whole table in each edit of the settings | 1.14 | 1.62 | 1.15 |
| 104 | a stamp of it | 1.02 | 1.31 | 1.32 |
| 1,040 | the whole table | 2.11 | 2.04 | 2.27 |

The voters rewrite their log at each append, so those tables were paid for again in each of the next 128 changes.

**We had guessed that the map was all.** But a ship's last dot stays in the homes' knowledge of each tag that it wrote, and nowhere beside it. So every such tag remains a stretch of its own, with or without a border in the map.
A profile of the aged cluster is led by walks over those: `Own::sample`, frames and raises for each stretch, and the knowledge in each write-back.

The stretches would coalesce if that actor's entry were raised over the whole joined range. That is true only where it has no unseen write up to there, and a wrong raise makes a later write from an old disk look removed.
A keeper could prove it for a cell that has left by a handover, has never lost a disk, and is not awaited. It is not built: it needs trials against restores, couriers and vouchers first.
