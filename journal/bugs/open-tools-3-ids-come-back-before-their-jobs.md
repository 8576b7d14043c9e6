# `undelete` and `import` gave a waiting worker ids before their jobs

**Found by** a model, as tester, on real cells.

**How it showed.** About 100 of 10,000 ids were popped while their jobs were missing.

**Cause.** Keys came in the order of their positions.

**Fix.** Both write sets, sorted sets, streams and lists last. An export reads them first, since a job is saved before its id is pushed.

**Test.** `queues::` in `cellmesh-transfer`.

**Cost.** An import reads its file once more for each of those types in it. An export scans the names twice, and asks each key's type. Both hold those keys' names or digests in memory.
For 40,000 small keys at one depot, a tenth of them lists, two runs of each took these seconds. The machine was crowded, and the fix was a test build beside 0.8.0's release build, so the gaps are upper bounds.

| | 0.8.0 | with the fixes of `undelete` and this one |
| --- | --- | --- |
| export | 0.43, 0.57 | 0.95, 1.01 |
| import | 0.91, 0.99 | 1.36, 1.48 |
| undelete | 2.65, 2.83 | 4.11, 4.51 |

**Still open.** An export with `--since` can have an id whose job comes only in the next file. A job that is itself of its queue's type, or a later one, is not ordered.
