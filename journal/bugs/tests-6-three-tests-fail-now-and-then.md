# Three tests of real cells fail now and then

**Open, and not traced. Found by** a run of `cells` at a load of 10 to 25 on 32 processors. None showed a lost write or a second winner.
Each test is marked with `may_fail` for its one reply, and checks nothing more in a run that has it. Take the marks off with the fixes.

| test | what it got | how often | lead |
| --- | --- | --- | --- |
| `checkers::every_promise_holds_in_a_short_run_of_faults` | Two reads of held keys at a ship got `BEHIND` after 2.89 s, late in a crawl of its link. | 2 of 10 runs, and 0 of 7 on `7e190bd6` | Probably a regression. Since `b91a748f` a connection gives up its jobs early for a held write, and then awaits its fences. |
| `checkers::a_flooded_cell_refuses_in_time_…` | Increments were forwarded, and got `UNCERTAIN`. The suite then miscounts. | 2 of 10 runs, and 1 of 8 on `7e190bd6` | The flooded slot probably moves, as in [faults-5](faults-5-the-suite-on-a-crowded-machine.md), where they got `BEHIND`. |
| `deciding::one_cell_wins_each_lock_and_each_job_while_their_slot_moves` | Three forwarded pops got `UNCERTAIN` in a plain move. | once | [Not the move](tests-6c-pops-after-a-move.md). Its mark is off. |

The first shows in the first round, so `cellmesh faults --core 3 --copies 2 --field 2 --round 5s --duration 1ms` repeats it sooner.
