# Storms beside 0.6.0

Each commit ran in turn with 0.6.0, on 32 processors that ran nothing else. The storm had 6 core and 24 field cells, at 150,000 requests a second. Every run passed its check of every key.

| commit | its refusals, among 21 to 25 million requests | those of 0.6.0 | its late merges, of 18 | those of 0.6.0 |
| --- | --- | --- | --- | --- |
| `6fde8948`, with one sync a commit | 2,171, 4,571, 13,283 | 541,381, 5,867, 504,011 | 1, 0, 1 | 6, 4, 6 |

[The manual](../docs/performance.md#070-beside-060) has the runs of `7e190bd6`, which added the second sync and the limits on memory. They were worse, but so were those of 0.6.0 beside them,
so they do not show what those two changes cost.
