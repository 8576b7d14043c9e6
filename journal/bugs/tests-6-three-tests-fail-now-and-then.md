# Three tests of real cells fail now and then

**Fixed. Found by** a run of `cells` at a load of 10 to 25 on 32 processors. None showed a lost write or a second winner. They were marked with `may_fail` for a while, and no longer are.

| test | what it got | how often | cause |
| --- | --- | --- | --- |
| `checkers::every_promise_holds_in_a_short_run_of_faults` | Two reads of held keys at a ship got `BEHIND` after 2.89 s, late in a crawl of its link. | 2 of 10 runs | [faults-6](faults-6-a-member-names-every-key-of-its-tag.md). It then passed 10 of 10. |
| `checkers::a_flooded_cell_refuses_in_time_…` | Increments were forwarded, and got `UNCERTAIN`. The suite then miscounts. | 2 of 10 runs | [faults-7](faults-7-a-forwarded-flood-is-not-refused-in-time.md). It then passed 12 of 12. |
| `deciding::one_cell_wins_each_lock_and_each_job_while_their_slot_moves` | Three forwarded pops got `UNCERTAIN` in a plain move. | once | [Not the move](tests-6c-pops-after-a-move.md). |
