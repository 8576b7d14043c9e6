# Credit counts packed bytes

## Problem

Credit was counted in the weight of decoded items, and no link's share could go under 2 MiB without starving a link of
600 ms. So 60 backlogs both ways were promised 240 MiB of a budget of 128. With 60 cells returning to one depot
(`scripts/bench_merge.py storm`), the depot peaked at 1,059 MiB under `--memory 1GiB`.

## What changed

A receiver keeps waiting batches packed, and unpacks one ahead of the merge, or more only while a chunk waits for symbols.
So credit by weight reserved four times what documents used, and 25 times for small items. It now counts the packed bytes and
the sender's fingerprints, and the least share is 1 MiB with twice as many documents in flight as before. 512 KiB would
do for credit, but leaves no room for the longer batches of a cell that is [short of CPU](merging-behind-clients.md).

A batch counts for at least an eighth of its weight. Otherwise data that packs 48 times would put many seconds of merging
ahead of every new write on the link.

That was not enough. With 8 cells on 4 cores, the fault suite saw writes take 12 to 17 s between core cells during a drain.
We did not trace it, but the same share now let up to eight times as much work wait at a slow receiver. So credit starts at
the least share, grows by each batch that waited under 250 ms, and shrinks by each that waited over a second, down to 512 KiB.

## The wrong guess

That alone left the peak at 1,055 MiB. Credit is mostly on the wire, and in nobody's memory.

| the same storm | peak, MiB |
| --- | --- |
| with the allocator purging at once | 759 |
| with light compression only | 953 |
| and a window of 256 KiB instead of 1 MiB | 921 |

So the allocator's slack was the largest part, and 120 zstd streams the next. Light efforts now have short windows, and pack a
large batch with no stream at all. The slack is left to the cell's watch on its resident size.
