# check-10: a connection whose write is in a failing sync is closed with no reply

**This is open, and no fix was attempted.** **Found by** the check of the promises, as a violation of P21 with `--seed 61415`. 0.5.0 has it too.

**How it showed.** A disk failed under load, and one client's connection was closed in place of an error. Its write ended up applied once at every replica.

**Cause.** The reply is already built when its sync fails, and whether the write was saved is then unknown. `release_synced` says so by closing the connection. A stock client then sends the write again, so it needs `MESH ONCE`.

**Test.** `failing_disks::a_write_whose_sync_fails_gets_a_reply`, which is expected to fail.
