# storage-6 and X16: one bad log block loses every later write

**Found by** the list of known bugs of 0.3.0.

**How it showed.** One bit in a block 89 s old lost 89 of 90 writes.

**Cause.** A cell that never went quiet flushed only at 192 MiB of log, and a replay deleted all after a bad block.

**Fix.** Each block is written twice, with one sync. The store is flushed within 10 s of a write. A damaged log is set aside.

In 0.4.0 each block repeated the one before it, if that had at most 32 KiB. That left out large blocks, and the last one.

**Test.** `faults::a_bad_block_costs_nothing_even_if_it_is_large_or_the_last_before_power_fails` fails without the fix. The tests of what a lost block costs now damage both copies.

**Cost.** Twice the bytes of log, so trims come twice as often, and it may reach 1.6 GiB before writes wait. A busy cell flushes every 10 s. In three rounds of `redis-benchmark` on a busy machine no rate changed by more than its noise, and
the median wait for a `SET` of 20 KB rose from 1.8 to 2.6 ms.

## Both copies

Up to 0.5.1 the twin lay directly behind its block, so one bad stretch of a few KiB took both. The sound entries after them were then given up, and the whole cell was listed as damaged.

Three ways to keep them in that format were built. Each fails `faults::a_lost_block_that_was_handed_over_removes_nothing_elsewhere_and_brings_nothing_back`, which is history 2 below.

| replay of the later writes | what broke |
| --- | --- |
| as they are | The cell claims the lost write without having it. It never gets that back from the peer, and the two differ for good. |
| with knowledge of just the units that they touch | The same, when the lost write was to another item of that unit, such as an earlier edit of a document. |
| under new dots | A value that the peer had removed comes back at both. |

**Why that format allowed no fix.** Take a lost write W1, and a sound later write W2 that changes one item.

1. W1 was to another key, and neither write has left the cell.
2. W1 was to another item of W2's unit. The disk then stopped taking writes, and the cell handed both over, as it must. The peer removed W2's item and went dark, or the writes lie in a courier file.

The sound bytes on the disk are the same in both, whatever notes or marks the cell keeps, since a failed disk takes none. No cell in reach knows more. So the cell acts alike in both, and in the first it must pass W2 on.
Under W2's own dot, its knowledge of that unit covers W1 too, since a vector has no gaps and no border lies inside a unit. In the second history it then lacks W1 for good. Under a new dot, the peer's removal has not seen it, and
the removed value returns. Either turns a reported loss into a wrong answer.

## The twin lies far away

Blocks fill the first half of a segment, and twins the second. That is 128 KiB apart in a quiet cell's smallest segment, and up to 16 MiB under load. At least 64 KiB lie between the end of any block and its twin, also where a segment grows.

| place for the twin | outcome |
| --- | --- |
| the far half of the segment (chosen) | One more write under the same sync. |
| another file | Not built. It would outlive a lost file, but needs its own sync, and two files may lie side by side anyway. |

Distance in a file is only likely to be distance on the disk. A flash disk may put what is written together in one place.

## Each block has a recap of the one before

A recap is a block without its items: each entry's head, and the positions of its keys. The two histories above then leave different bytes. A replay that meets a gap takes the lost entries from the next block's recap, and *withholds* their keys:

- A withheld key keeps its earlier items and its earlier knowledge, as on an old copy of the disk. Later entries are replayed for all other keys.
- A later transaction that has a withheld key is left out whole, and its other keys are withheld from there on. A later merge is left out for just that key.
- Notes, drops and rises in knowledge are in the recap, so they all hold. Notes can then be ahead of a key's data, as they are after a salvage.
- The cell knows the dot of each write that it left out. So only those keys' ranges are shut, they open when those writes have come back from any cell, and what does not come back is listed in `lost_writes`.

| choice | why |
| --- | --- |
| The recap has heads, and not only positions | A merge logs only its gain. Without the lost merge's gain, a key that it did not touch could know of a removal and not of the write that was removed, and would take that write again. |
| It has the notes | Otherwise a block with any `MESH ONCE` write would end the replay. A block with over 1 MiB of notes gets no recap. |
| The withheld keys are saved with each batch that a replay stores | A replay that is cut short starts again after the gap, and would otherwise apply later writes to stale keys. |

**Its limits.** Later writes to the lost block's own keys are given up, since they may build on it. Two lost blocks in a row, or the last one, end the replay as before.

**A mistake on the way.** The new format was first given another seed for its checksums, so no block of an older release passed. The tests of old folders found it.

**Tests.** The replica's `lost_blocks`, among them a model of what may build on a lost block over random histories of writes, transactions and merges, and `faults::damage_to_both_copies_of_a_block_costs_no_later_write`.

**Cost.** 9 bytes for each plain write in each copy, and a second copy of each note.

## The recap repeats small blocks, and reaches further back

Those limits lost sound writes, which a model reviewer listed as known-11.

- A block is repeated whole if it has up to 16 KiB without its large payloads. Those become [stand-ins](../damage.md#a-lost-payload-is-a-version), so no key is withheld and no range is shut.
- The recap covers the last two blocks, and more while it stays under 2.7 KiB, which the padding of a lone write's block has room for.

| other way, all on paper | why not |
| --- | --- |
| Name the lost block's members, and withhold only those | The key would be [uneven for good](vtools-6-damage-costs-a-whole-key.md), and later edits of a document would still go. |
| Replay a later write that replaces its key whole | It saves no increment, member or edit. |
| Repeat every block | It trebles a bulk load's log, and three in a row still end the replay. |

**Tests.** In `lost_blocks`: `two_small_lost_blocks_cost_nothing` over random histories, `two_lost_blocks_of_…` and `a_large_payload_in_a_lost_block_…`. The model of withholding now runs with repeats off.

**Cost.** A block of up to 16 KiB takes up to three times the log's bytes. A lone small write still takes one page.

**Still open.** A larger block costs the later writes to its keys, and a longer gap the rest of the log. Both are reported. Whatever a block repeats, a longer gap leaves the bytes of the [two histories](#both-copies) above.
Only entries that each held their whole key and its knowledge would end that. `a_lost_block_of_a_thousand_writes_costs_no_later_write_to_its_keys` and `a_hundred_lost_blocks_in_a_row_cost_no_later_write` are expected to fail.

## What is given up goes to a file

The two histories forbid merging those writes unasked, and not showing them. After a start, the cell reads its own writes in each log that was set aside, keeps those that neither it nor the core has, lays them over the stored keys in memory,
and exports that as `given-up.jsonl`. It does not hook into the replay: the set-aside log is still there after a crash, so a missing file is simply made again, and the replay has no new way to fail.
An import is a new write, so the second history's removed value can come back, but by an operator's hand. Test: `given_up::those_that_follow_a_lost_block_of_the_log` in `cells`. The marked tests of the replay stand.
