# Fills, stowing and the storm, timed in turns

**Question.** What did [fills](streaming-fills.md) and stowed payloads gain on a machine that runs nothing else, and did the storm gain?

Release builds of `03b8f140` and `d4ae542a` ran in turn on 32 cores, three times each. The later one still [shipped its log](shipping-the-log.md).

| | before | after |
| --- | --- | --- |
| a return of 2 GB: MB/s | 200, 225, 227 | 264, 290, 286 |
| its CPU seconds a GB | 43, 36, 34 | 21, 19, 19 |
| its clients' p99, ms | 937, 570, 500 | 7, 10, 7 |
| a move of 2 GB: MB/s | 249, 267, 283 | 938, 962, 958 |
| its CPU seconds a GB | 15, 13, 13 | 6.0, 5.7, 5.7 |
| its clients' p99, ms | 5, 6, 6 | 3, 3, 4 |
| the storm at a tenth of the peak: cores in the calm | 17.9, 17.7, 17.7 | 17.7, 17.4, 17.4 |
| its refusals | 604,984; 212,803; 187,607 | **not ended in 300 s**; 301,878; **not ended** |

**The storm got worse on that machine, and we kept no logs that say why.** Shipping is the suspect. With it off, one run of `c4af8b9b` on another machine took 15.8 cores in the calm, and met the aims for refusals and merge times.
That comparison must be repeated.
