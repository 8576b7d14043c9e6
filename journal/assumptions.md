# What we assume of the libraries, and where we were wrong

Tests with in-memory disks and links cannot show a wrong belief about the real ones. So the code was read against the
source of RocksDB 11.8.1, openraft 0.10.2, and the contracts of rustls 0.23, tokio 1.55 and RESP, and doubts were tried
on a running cell. The last table dates from that reading, and has been kept up with our code but not read against theirs again.

## Wrong, and fixed

| belief | what happened | fix |
| --- | --- | --- |
| An unknown command is harmless. | An HTTP `POST` to the client port got three errors for its headers, and then its body ran as commands. Any web page could so write to a cell on loopback with no password, which is what `cellmesh up` starts. | A line that starts with `POST` or `Host:` is a protocol error, which closes the connection. |
| RocksDB reports a lost file as corruption. | It does for a table file and for `CURRENT`, but a lost manifest is an IO error. The cell then failed at every start, instead of refilling. | That error counts as damage too. |
| If the store opens, it has all that was flushed. | RocksDB takes a damaged last record of its manifest for a torn one, and opens without that flush. Our log shows that as a gap, but a quiet cell's log has no entries. With 20 bytes cut off the manifest, a lone cell served 1 of its 29,518 keys, at an old value, and reported nothing. | A 16-byte file keeps a place that the log has reached, and opening below it is damage. RocksDB's own sequence number was not used, since we could not show that it never falls across a restart. |
| Uptime goes on while a machine is suspended. | An `Instant` does not, so by the code a cell that went by the core's time woke behind by that much. | Uptime is `CLOCK_BOOTTIME`. |

## What we know of RocksDB's insides

None of this is part of its interface, so any release may change it. `formats::the_store_is_the_release_of_rocksdb_whose_files_are_known` fails when the release changes.
Check each row then, and run the tests of `disk`. The files are in `crates/runtime/disk/src` unless they say otherwise.

| where | it relies on | it changes |
| --- | --- | --- |
| `manifest.rs` | `CURRENT` holds a manifest's name and a line end, and manifests are numbered in order. A manifest is blocks of 32 KiB, with 7-byte headers, masked CRC-32C, and kinds 1 and 4 at a record's end. | It cuts a torn end off a manifest, and writes `CURRENT` anew. |
| `spares.rs` | Files are only appended to. A blob file's header and footer lie in its first and last 4 KiB. A table's index and filter lie in its last MiB or sixteenth. A file's number may be used again after an opening. RocksDB leaves a folder of ours within its own alone. | It writes a spare's bytes back into a damaged table, blob file or manifest. |
| `parity.rs` | A finished table is never written again. | It writes a table's bad pages anew. |
| `salvage.rs` | A checkpoint shares files by hard links. A compaction reports its failure only to the next write. | It moves or deletes the tables of the damaged store. |
| `reclaim.rs` | Blob files are named `<number>.blob`, the oldest first, and `blob_garbage_collection_age_cutoff` is a share of their count. The names of three properties, of which a wrong one reads as 0. | |
| `rocks.rs` | The texts of errors, which tell a full disk, a lost file and a bad sector from other failures. The names of properties for sizes and for the files of the first level. | |
| `sizes.rs` | RocksDB's estimate of a range leaves out blob files. `current-super-version-number` changes when the tables do. | |
| `ingest.rs` | Ingestion deletes only the name that it is given, so a second hard link can be ingested again after a crash. | |
| `server/src/archive.rs` | `.sst` and `.blob` files are never written again, so a backup can be opened through links to them. | |

## Limits that remain

**Voters must be near each other.** openraft takes a write only within the leader's lease, 1 s from the sending of a
heartbeat, and a proposal waits 2 s for a leader. With three voters in one process and a delay on each call (one run
each, on a busy machine):

| round trip | forming | a change after 2 s of silence | a change after one voter stops |
| --- | --- | --- | --- |
| 150 ms | 1.2 s | 0.5 s | 1.0 s |
| 300 ms | 3.9 s | 0.9 s | 2.8 s |
| 450 ms | 11 s | 1.0 to 1.4 s | 3.4 s |
| 600 ms | over 12 s | 1.5 to 1.8 s | 4.2 s |
| 800 ms | 9.7 s | timed out | 5.6 s |
| 1,100 ms | over 12 s | timed out | timed out |

Longer waits would slow every failover in the usual core, and data never waits for the map, so they stay. The first fear,
that a heartbeat answered after its 250 ms interval would not count, was wrong, and a test now holds that.

**RocksDB resumes by itself only after `ENOSPC`.** After `EDQUOT` in a flush it refuses writes until it is opened again.
The cell reports a full disk and loses nothing, but needs a restart. This is from the source, and was not tried.

**`allow_log_reversion` is on, against openraft's advice.** It adds no safety, and only keeps a leader running when it meets an
old disk that nobody could expose. The gap is described with [Raft's identities](raft-identity-and-silence.md).

## Checked, and right

| library | assumption |
| --- | --- |
| RocksDB | With its log off, an atomic flush of all three tables waits for the result and returns a background error. Our log is trimmed only up to a place that was read before that flush. |
| | Reads verify checksums by default, and every scan ends by asking for the iterator's status. |
| | A batch names each row once, so sorting it changes nothing. Range deletions go in before the rows. |
| | A salvaged store is flushed before it is renamed, and does not rely on the flush at close, whose error is lost. |
| files | A new, renamed or deleted segment is followed by a sync of its folder. A failed sync is never tried again. A replay syncs what it has read. Settings and the Raft file are replaced by write, sync, rename and a sync of the folder. |
| openraft | Votes and entries are on disk before they are confirmed, and all writes take one lock. A write whose caller is cancelled still ends, on its blocking thread. |
| | The commit index need not be saved, since a map replaces only an older one. |
| | Calls end after 3 s instead of the library's shorter `soft_ttl`. It needs only that they end. |
| rustls | A write may stay in its buffer, so links flush each batch, and client sockets write until it wants no more. An end without `close_notify` is safe, since pieces and requests carry their lengths. |
| | Certificates are valid from 1970 to 9999, so a wrong clock cannot fail a handshake, nor a [voucher](vouchers.md). |
| tokio | In the `select!` loops of links, syncing, forwarding and the mesh, a cancelled branch loses nothing: partial reads and writes live outside it, and the handshake's read is pinned across turns. |
| | Nothing that may wait for the disk runs on its workers: mesh steps, merges and Raft's file have other threads, and forwarded requests run on the loops that run commands. |
| | No endless wait becomes an `Instant`, and `WAIT` with the largest timeout does not overflow one. |
| | A panic in any task ends the process. |
| RESP | Lengths are checked before a body is buffered, empty and null arrays get no reply, and errors cannot hold a line break. |
