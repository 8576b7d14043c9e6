# found/rescue-4: a quiet ship refuses `STRICT` reads, and spins

**Found by** a model tester on 0.6.0.

**How it showed.** With no fault and no writes, a ship's `STRICT` reads got `BEHIND` for most of each minute, and five of them took 5.8 s of processor time.

**Cause.** The words count as out of date when a core cell's next ping is due, and only core cells planned a turn for that. The worker went by another test than the read, and so woke it again and again.

**Fix.** A field cell plans that turn too (`read_modes::an_idle_field_cell_refuses_no_strict_read`). The worker and reads now share [one test](found-suite-1-a-move-gives-old-values-behind-a-backlog.md).

**Test.** In the links' `old_values`: `a_quiet_ship_whose_link_brings_only_pings_answers_strict_reads`.
