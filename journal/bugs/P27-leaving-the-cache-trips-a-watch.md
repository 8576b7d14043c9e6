# A key's leaving the cache trips `WATCH`

**Open.** **Found by** a model that compared the promises with those of 0.6.0.

**Shows as:** `EXEC` gives nil, though nobody wrote the watched key. Nothing is written, and clients that use `WATCH` try again.

**Cause.** No replica remembers a watch. `EXEC` compares the place in the log of the key's last change, so that it sees a `SET` and `DEL`. Only the cache has that place, and a key that is read in again gets the log's end.

| option | why it was not built |
| --- | --- |
| Compare only what the key holds, as 0.6.0 did | It misses a change that was taken back, which is worse. |
| Keep the last change of the keys that have left, in a table by hash | It makes this rarer, and does not end it. Fills and ingested files, which pass by the cache, would have to write there too. |
| Keep watched keys in the cache | A forwarded watch has no end that its leader hears of, so this needs a new message and a bound on memory. |

**Expected to fail:** `cold::a_watched_key_that_only_leaves_the_cache_trips_nothing` in `sessions`.
