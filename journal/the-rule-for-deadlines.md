# One rule for when a write ends

## Problem

Up to 0.3.0 a key had one deadline, the longest that was stored, and claims and lapses were fitted to it case by case. Removing a
deadline cut the link between a write and the life that had overruled it. Random histories broke five promises, in up to 1 of 175.

## The rule

`expiry/ends.rs` gives each write an end from the stored records, and reads no clock. Lives, claims and lapses are all records: some
writes and a time. A life also keeps the records that are about the same key. `docs/merging.md` says it for users.

- Adding to an expired key writes no lapse any more. The deadline stays until the next life, so it still says what it covered.
- A lapse is never revised. What a life keeps of it ends with that life.
- `PERSIST` says what it saw, like any life.
- Whatever removes a record without deleting its writes compares the ends before and after, and claims the difference.

## Which records are about the same key

| option | fault |
| --- | --- |
| all that are concurrent | Rate limits revive each other's windows. |
| a life keeps only what it saw | `PERSIST` ‖ `EXPIRE`, `INCRBY` loses the increment, and a counter's run cannot end in its middle. |
| only lives that overlap in time | `SADD m` again at another cell leaves no trace of the first, so a later `EXPIRE` on the first would lose `m`. |
| those that held a write in common, and all for a key that cannot show its age | Built first. Two counters that were made apart kept their own lives: [values-3](bugs/values-3-longer-life-loses-when-made-apart.md). |
| all that are concurrent, but for windows that ended before the life began (chosen) | The keeper can honour it only within a bound. |

A lapse tells its last window from the earlier ones. A life that began within the last keeps just that, and one that began before keeps all. So two rate limits
with windows of one length share only those that overlap.

## Wrong turns

Each was found by `random_lives`.

- The keeper put what was kept of a spent record in a new lapse. That tied unrelated lives together.
- Claims were links between the lives that they name. A write then gave a shorter life a way to data that had ended.
- A life's own dot counted as held. The stretch of a run after a cut can contain the dot of an earlier deadline.
- Closed claims had one name for each last dot, and overwrote each other.

## Cost

A life stores one more stretch for each writer, about 12 B each, and `SET … EX` on a new key 1 B. `PERSIST` is as large as `EXPIRE`. The first life of
a line reads a key that is too small to have an index, and each later one up to 16 members. A key of more counters than that now waits for dark cells, as do lives that earlier releases set.
Earlier releases cannot read the new records.

## Checks

`rule_of_lives` computes the rule from the whole history of a set, and compares every cell after every step. Seed 49819 once differed because the model was
wrong: a write under a time that only another write still has shares that write's lives. Seed 33538 no longer differs. [Others](bugs/values-10-histories-against-the-rule.md) are mended, and the first 400,000 pass.
`random_lives` checks promises on counters and hashes with removals too.

20,000 merged keys that 0.3.0's rules had written were read by the new one. At the time of the merge 84 showed less and 104 more. Those that were looked
at in the first group had data that a timed life had brought back for good, which now ends with that life.

A trial found that the upgrade could bring an expired increment back. A lapse of 0.3.0 sets apart the writes under its last life, and they were spared
by the very life that had seen them end. `longer_lives::a_stored_life_spares_no_write_that_its_cell_saw_end` shows it.
