# disk-8: a quiet cell copies an ever growing manifest every 10 s

**Found by** testing the storage fixes.

**How it showed.** With the manifest at its size after five days, 80 increments wrote 60 to 80 MB.

**Cause.** The fixes of storage-4 and storage-6. RocksDB starts a new manifest only at 1 GiB, and each flush copied it to its spare.

**Fix.** A new one is started at 128 KiB, or at the size that RocksDB finds a large store to need.

**Test.** `mending::the_manifest_that_each_flush_copies_stays_small`.

**Cost.** None.
