# storage-4: a small fault costs a dark ship all its unsent writes

**Found by** the list of known bugs of 0.3.0.

**How it showed.** One bit in a small table, a note or the manifest, a missing `CURRENT`, or one failed sync in a salvage each cost all 20,000.

**Cause.** Nothing tells which keys an unreadable block had, and a small table's one block spans the ring. RocksDB deletes the tables that its manifest does not list. The salvage took any failure for damage.

**Fix.** `disk/src/spares.rs` keeps second copies of the manifest, the notes, small tables and the indexes of large ones, and damage is mended from those first. Tables are linked aside before an opening that may delete them. Only a bad checksum or sector counts as damage, and a row that passes its checksum and does not decode stops the start. The test that is now `a_store_that_has_lost_a_file_and_has_no_spare_is_set_aside` expected the loss after a missing `CURRENT`, and removes tables instead.

**Test.** `damaged_files.rs`, and `mending.rs` in the disk crate.

**Cost.** Spares take the size of the notes, and a sixteenth of each table or 1 MiB of it. They are written after each flush and compaction.
