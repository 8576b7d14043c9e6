# loss-1: a move wipes keys

**Fixed. Found by** the storm at full size on 0.8.0, in which five shared counters lost their first value and confirmed increments, and differed between replicas for good. Models, as testers, traced it and
repeated it on one machine. That this race is what struck the storm is inferred from the data. Fills came with 0.6.0, which has the same order of steps, and it was repeated on 0.7.0.

**To repeat it.** `cellmesh faults --core 6 --copies 4 --only lagging-fill --round 150s --memory 256MiB`, on cells of 0.8.0. One run showed it in the third of eight moves. With 64 MiB, one run of three moves did not.

**Cause.** A fill raised a piece's knowledge with no key locked, and then walked the cache for keys that it had as absent. A lagging home that fetched such a key meanwhile was told "empty, as of all these writes".
A write then merged that, and windows passed the removal on. No write had made it, so no journal had it, and replicas that were not linked kept the key.

**Fix.** A fill hides its rows while they go in. Then, under all key locks, it forgets the cached keys, shows the rows and raises the knowledge. A load that has seen the layout change is thrown away.
[The audit](../pairing-keys-with-knowledge.md) has the rule, and three smaller holes that it closed: a failed ingestion, a drop before a failed log, and a gift after a drop.
Until an upgrade is finished, a cell asks a depot that may be filling only for frames.

**Tests.** `fills::` in `replica`. In `ahead`, `a_key_that_is_fetched_from_a_home_during_its_fill_loses_nothing`, `a_state_without_its_payloads_…` and `until_the_upgrade_is_finished_…`.
The simulator catches the planted `knowledge-before-keys`.
Both of the testers' scripts said `OK` five times in five, and [the full storm](../the-full-storm-after-the-speed-work.md) passed.

**Cost.** Each piece of up to 32 MiB takes all key locks once more. Before an upgrade is finished, a key that is fetched from a joining or leaving depot comes as frames.
