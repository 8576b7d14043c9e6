# found/power-2: one failed sync in a fill or in stowing lost old data

**Fixed. Found by** a model tester, on 0.6.0.

**Showed as** half of all keys gone with one copy, after one `EIO` and a restart.

**Cause.** RocksDB links an ingested file into the store and appends to its manifest. If the sync fails it deletes the table, but the record may stay. The next start
found a table missing, and the salvage gave up all that lay behind it.

**Fix.** A file stays in the dock after a failed ingestion, until a flush succeeds. It has a second name from its table and first key. A start that finds files there lists the store's
tables without writing, and links back each one that is missing. That also covers a kill just after the failure.

Cutting the manifest's last record was rejected: it needs RocksDB's format, and one write can carry a compaction's records too. Matching by size alone fails for values of one size.

**Tests.** `bad_moments::one_failed_sync_…`.
