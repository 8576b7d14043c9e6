# tops-3: a new owner or mode during the upgrade holds all stock back

**Found by** testing operations.

**How it showed.** After `chown -R` between the stop of 0.3.0 and the first start of 0.4.0, each cell counted as restored, and every take was `SHORT`.

**Cause.** 0.3.0's `data/place` has no seal, so only its change time tells it from a copy, and `chown` overwrites that.

**No fix is possible.** Such a folder cannot be told from a copy that was put back into the same files, and a copy must not issue. It is [values-4](values-4-a-moved-folder-holds-its-share-back.md)'s open part, and has no test of its own.
The changelog's upgrade steps warn of it, and `STOCK.RECLAIM` frees the stock.
