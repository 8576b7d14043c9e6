# found/power-3: a disk that was full for a second hung the cell

**Fixed. Found by** a model tester, on 0.6.0.

**Showed as** `MISCONF` for good with 68 GiB free, and a SIGTERM that ended nothing.

**Cause.** RocksDB stalled the cell's write until a flush, which failed for lack of room. Its recovery then waited for that write.

**Fix.** No write ever waits inside RocksDB. A stalled one is given back, waits outside, and is tried again. It fails as full if the stall lasts on a full disk.

**Cost.** Where RocksDB would only slow writes, at 48 unsorted files or 64 GB of pending compactions, they now wait until that has passed.

**Test.** `bad_moments::a_busy_cell_takes_writes_and_stops_after_moments_with_no_room`.
