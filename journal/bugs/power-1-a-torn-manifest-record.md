# power-1: a torn MANIFEST record empties the store

**Found by** the list of known bugs of 0.3.0.

**How it showed.** The power failed in a flush. A dark ship came back with 0 of 400 saved writes.

**Cause.** RocksDB refuses a last record with a bad checksum. The salvage opened the same file, failed too, and started empty.

**Fix.** `disk/src/manifest.rs` cuts the file after its last sound record before each opening, and names the latest manifest if `CURRENT` is gone. The log is trimmed only behind a synced record, so it has the rest. If it does not, the tables are kept in `store.as-found/`.

**Test.** `mending::a_manifest_record_that_the_power_tore_costs_nothing`, and `power_loss::a_dark_ship_keeps_every_saved_write_wherever_its_power_fails`.

**Cost.** Each start reads the manifest once more. The code knows the framing of RocksDB's records.
