# The main job at its full size, on 0.8.0

**It failed: five shared counters lost confirmed increments, and their replicas differ for good.** [A race at the end of a fill](bugs/open-loss-1-a-move-wipes-keys.md) did that. It also refused a fifth of all requests in the merge.

This is one run of `cellmesh storm --steps calm,storm,audit` on `e39f4238`, built with frame pointers: 280 cells, 2 billion keys, 1.5 million requests a second.
It had 61 virtual machines of 8 processors. Their hosts withheld 5% from the median depot and up to about half from single ones. Each also made its own load and carried its network in a tunnel, and a profile of 5 s was taken in the dark and in the merge.
The storm judged it a collapse, and stopped the load 90 s into the merge. So **the slowest 7 heavy merges and all the long ones ended with no load.**

| check | result |
| --- | --- |
| 152 million reads under load | none wrong, and no forbidden refusal |
| every changed key, 48 million copies | 17 failed. The 12 that were printed had got `OVERLOAD`, and a second look found all 17 right. |
| the audit of 28 million stored keys; the hot counter | The hot counter was exact. The report does not give the audit's result apart, but its count of faults leaves none for it. |
| the sums of the shared tag | **Failed,** by that count at all 60 hosts. The report printed only the first 12 faults, which were all refusals. The counters were read by hand afterwards. |

## Where the time went

A merge's limit is its floor: the last value of each changed item, compressed by zstd, over its link's rate.

| phase | limit | half had ended | 90% | the last | why the last was last |
| --- | --- | --- | --- | --- | --- |
| 24 heavy merges | 34 s | 57 s | 100 s | 102 s | The median link was full for only 62% of its merge, and the depots were overloaded. Not traced further. |
| 18 light merges | 0.1 s | 3.4 s | 12 s | 14 s | One region's six and one more. Not traced. |
| 18 long merges, mostly with no load | 619 s | 449 s | 456 s | 456 s | No tail. Links compress harder than the floor does. |
| storing the keys | | 413 s | 569 s | 1,115 s | A slower machine, which lost half of its time. It then took 350 s more to merge its backlog, in an idle fleet. |
| moving 440 copies in the dark | | | | 73 s | Only the whole was timed. |
| serving after the restart of all | | 13 s | 14 s | 17 s | That machine again. |
| the final check | | 60 s | 62 s | 163 s | More work, at a host of ships. |

So **the median heavy merge took 1.7 times its floor, and the slowest 3.0,** and 7 of 24 were within 1.1 × floor + 5 s. These are means of the 40 depots' hosts:

| load | refused | p50; p99, ms | computing; withheld | the cell's processors | its threads waiting for one | disk busy | sent, MB/s | requests waited in a queue; for a link |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| calm | 6% | 975; 3,770 | 63%; 9% | 3.8 | 4.0 | 42% | 35 | 40%; 59% |
| dark, with the moves | 13% | 1,460; 5,411 | 65%; 7% | 4.0 | 4.3 | 36% | 34 | 49%; 51% |
| the merge's first minute | 20% | 2,087; 6,173 | 65%; 7% | 4.0 | 4.8 | 33% | 32 | 55%; 44% |

**The depots were short of processors.** An answered request cost 146 µs in the calm, against a roofline of 15. Four threads of each waited for a processor, yet a quarter of its machine idled.
The journal blames kernels that pack threads onto few processors; that was not checked. We take the waits for links to be other depots' queues.

These are shares of a host's samples, without the load's own:

| at | part | share |
| --- | --- | --- |
| eight sound depots | forwarding: the router, and its sockets and TLS | 14% |
| | **cold reads:** a try in memory on the command's thread, and then the same lookup again on one of 46 reader threads | 8% and 11% |
| | syncing, with its sockets | 15% |
| | compaction | 6.5% |
| | running the commands | 6% |
| homes of `{stock}`, in the merge | syncing, fetches and the mesh | 40% |
| homes of returning ships | packing and unpacking backlogs, mostly with PPMd, while their clients were refused | 12% |

The homes of `{stock}` refused most, also on machines that lost under 5% of their time.

## Beyond the peak

A second run on the same disks had `--steps calm,most`: no blackout and no forced move. **Its report passed every check, the shared tag's sums too,** so overload alone lost nothing in that one short run. Each row is 10 or 20 s.

| load | a second | refused | p50; p99, ms | the core's processors |
| --- | --- | --- | --- | --- |
| the peak | 1.5 million | 8% | 1,063; 3,924 | 156 |
| the peak, straight to the homes | 1.5 million | 4% | 49; 2,122 | 106 |
| twice the peak | 3.0 million | 43% | 2,105; 4,739 | 146 |
| the same, straight to the homes | 3.0 million | 33% | 840; 2,785 | 127 |
| the depots alone, as fast as they answer | **1.1 million** | none | 59; 319 | 119 |
| the same, straight to the homes | 1.4 million | 3% | 12; 2,171 | 82 |

At twice the peak the depots answered 1.25 million a second, and their share of the peak is 1.125. **So on these machines the core has little left for a move or a merge.** Cluster clients were refused while the core had processors to spare. That was not traced; three homes lost about 40% of their time.

Both runs took 444 processor hours, and storing the keys 200 of them.
