# merges-3: ships' backlogs wait without limit for a lagging home

**How it showed.** It came from the list of known bugs of 0.3.0. One ship's writes kept a home behind, and another ship merged 0 of 1,000 keys in 60 s at its own idle home.

**Cause.** A backlog yielded while any link between homes lagged, or the disk was crowded. Nothing ended that.

**Fix.** It yields to nothing in a quarter of each second. A first version counted that merging as a rival of the writers, so they were no longer slowed when they alone outran a home.

**Test.** `a_ships_backlog_goes_on_while_another_ships_new_writes_keep_a_home_behind` in `links`.

**Cost.** A lagging home catches up more slowly while ships return.
