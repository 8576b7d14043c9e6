# Small differences from Valkey, RedisJSON and the merge table

**Found** in the list of known bugs. Each was checked against Valkey 9.1.0, RedisJSON's source or the merge table.

| difference | verdict |
| --- | --- |
| `ZINCRBY` of an infinite score beat a concurrent `ZADD` | Fixed. It was stored as an assignment, and is now an increment. While the infinity stands, `MESH CONFLICTS` lists it. |
| Bounds such as `1e400` were refused | Fixed. They were read like scores. |
| `EXPIRETIME` was 1 less at the largest deadline | Fixed. The rounding saturated. |
| `JSON.MERGE` at a new key or path stores the patch's nulls | Left. RedisJSON stores the value as it is there too. |
| `SET k 007` ‖ `INCR` gives 8 | Left, and now documented. In Valkey `INCRBYFLOAT` takes `007` and `+25`, and it is stored like `INCR`, so stored keys would change their values. |
| `RENAME` drops a key's conflicts | Left. It removes the source, and conflicts stay only until their place is written. |
| The sign of a zero score, the last digits of some scores, and `BYLEX REV` with a negative offset | Left. Valkey gave no members for that offset on a small list, as here. The other two are documented: see below. |
| Stock in an export with `--since` | Belongs to tokens-F5. |

Each score reads back as the same float as Valkey's. Valkey spells 335 of 200,000 random ones otherwise, as 21.751830000000002 for 21.75183, since it does not always find the shortest digits.
The `dtoa` crate was tried, and differed from Valkey in 24,561. For a score of -0 Valkey gives `0` in a small list and `-0` in a large one, by its encoding, and cellmesh always gives `-0`.
`collections::a_score_is_spelled_as_in_valkey` has both, and is expected to fail.

**Tests.** `merges::an_increment_of_an_infinite_score_is_no_assignment`, `collections::a_bound_may_lie_beyond_the_floats` and
`expiry::the_largest_deadline_is_rounded_as_in_valkey`.
