# A tenth of the storm, before and after the fixes to 0.8.0

**Method.** The storm at a tenth of its size, and `cellmesh drill`, on one machine with 32 processors. Release 0.8.0 and `16ce35a1` took turns, three runs each.

| | aim | 0.8.0 | `16ce35a1` |
| --- | --- | --- | --- |
| wrong answers | 0 | 0, 0, 0 | 0, 0, 0 |
| requests refused, % | 0.01 | 2.36, 8.24, 3.86 | 0.13, 0.07, 0.05 |
| merges of 18 within 1.1 × floor + 5 s | 18 | 18, 14, 12 | 15, 18, 18 |
| core's p99 early in the merge, ms | 250 | 4,370, 5,001, 4,592 | 1,714, 1,484, 1,080 |
| core's p99 in the calm, ms | 10 | 69, 57, 59 | 27, 83, 33 |
| processors in the calm | 7 | 17.4, 15.4, 16.0 | 16.4, 16.1, 16.4 |
| the drill's merge, s, on a floor of 0.98 | | 1.72, 1.67, 1.67 | 1.75, 1.71, 1.65 |

**Result.** Both miss the aims. Only the refusals and the early p99 have clearly gained, and the host was busier in the last two runs of 0.8.0.
This size lost no increment in 0.8.0 either, so it does not show that the loss is mended.

**Not traced.** The long merges over satellite links end under their floor in both, so that floor is no true lower bound.
