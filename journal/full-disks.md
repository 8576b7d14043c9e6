# Disks that do not fill

## Garbage behind values that rest

**Problem.** 6,000 documents of 5 KB were saved again and again beside 60,000 that rest. The store grew by all that was written. RocksDB moves payloads only out of its oldest
quarter of blob files, and only in compactions that happen anyway. Those files were the resting ones, with no garbage, and each newer file kept a few documents for good.

| option | why not |
| --- | --- |
| Raise RocksDB's age cutoff to all files | Every compaction of keys would rewrite every payload that it passes. |
| Its forced collection | It looks only at the oldest files too. |
| Keep payloads in the sorted files | Each level would rewrite them. |
| **Sweep by hand: compact the small tables of keys, and empty the oldest eighth of the blob files while 40% of all is garbage** | Chosen (`disk/src/reclaim.rs`). |

A sweep frees nothing until its end, so it empties at most half of the free space, and a blob file is an eighth of the reserve. It moves resting values too, since RocksDB cannot pick files by garbage.

| 330 MB of data, after rewriting | before | with sweeps |
| --- | --- | --- |
| 250 MB | 573 MB | 573 MB |
| 500 MB | 828 MB | 427 MB |
| 750 MB | 1,083 MB | 408 MB |

One run each, with `--memory 256MiB`. After 1,250 MB the store had 4.4 and 1.3 times its data. `space::` in `disk` holds it.

Other shapes, with nine writes in ten on a tenth of the keys, give these multiples of 100 to 150 MB of live data. One run each.

| rewriting | at its peak | 20 s after |
| --- | --- | --- |
| values of 1 MB | 2.0 | 1.3 |
| values of 400 bytes | 2.2 | 1.6 |
| fields of 2 KB in three hashes | 2.1 | 1.7 |
| edits of documents of 5 KB | 1.9 | 1.4 |
| new keys of 4 KB while the oldest are deleted, beside some that rest | 1.3 | 1.2 |

## A full disk could not be emptied

**Problem.** A full cell refused every write, `DEL` too, and its own roll calls, so nothing expired. A lone depot or a dark ship that its own data had filled stayed so for good.

**Decision.** The reserve has uses (`replica/src/reserve.rs`). A command counts as a deletion by its name, as in Redis. Judging by its effect was rejected: deleting a counter adds a record, and an `INCR` adds nothing.

Letting only deletions in would not do for three homes of one size. They fill within moments of each other, and the one that filled first has the last writes in its queue ahead of the deletions. So merges may use the first 40% of the reserve.

The log is written twice and would soon take the reserve, so it is freed whenever it has grown. A write that finds too little room waits for that, and is refused only if the log has nothing to give back.

**Tests.** `bad_disks::deleting_at_one_of_three_full_homes_gives_all_of_them_room` and `keys_expire_at_a_full_cell_and_give_it_room`.

The balancer's part is in [its own entry](balancer.md#disks-of-different-sizes).
