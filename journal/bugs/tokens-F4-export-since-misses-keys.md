# tokens-F4: `export --since` succeeds without writes that are in reach

**Found by** the list of known bugs of 0.3.0.

**How it showed.** 12 s into a backlog it wrote 476 of 3,000 keys and exited with 0.

**Cause.** `MESH CHANGES` ignored `STRICT`.

**Fix.** A strict step of the feed is put off as one of `SCAN` is.

**Test.** `transfer::an_export_of_what_changed_behind_a_backlog_has_every_key`.

**Cost.** Under `STRICT` the feed gets `BEHIND` during a backlog. The forwarded step has a new field.
