# restarts-2: one slow word stops default reads at every replica

Found by the fault suite on an overloaded machine: `--seed 51009`, and `--only removal --seed 58003`, broke `HeldKeysAreServed`. The fix of [merges-9](merges-9-restarts-start-the-minute-again.md) caused it.

**How it showed.** Default reads at ships got `BEHIND`, though no write had been in reach for a minute.

**Cause.** A cell that has restarted, or was given a span, waits 2.5 s for its links to speak before it speaks itself. It then told of a doubt that held up `MERGED` reads at every replica, also at those that had
heard of the span all along. Elsewhere a link may take 10 s. Traces of both seeds showed that doubt: between restarted depots in the first, and in the second as soon as the new cluster's grace ended.
The seeds do not fix the timing, so these were other runs than the two that failed.

**Fix.** That doubt has a level of its own, and says only that its sender's word counts as none. Default reads wait for it where they would wait for a silent link: at a cell that has heard no other word, or has just lost due writes.

**Test.** `words::a_home_that_waits_for_a_word_holds_up_default_reads_only_at_cells_that_have_heard_none`.

**Cost.** The levels of doubts in an announcement changed.

**A second cause.** A word that was 10 s late held up reads at every replica, even at a ship to which nothing could be due yet. A cell now sets such doubts aside while the link that brings them is too young for anything
beyond it to be due. [restarts-1](restarts-1-no-minute-after-a-short-blackout.md) keeps links young across a restart. `words::a_slow_link_between_restarted_homes_holds_up_no_read_in_a_ships_first_minute` shows it.
Cells that have been joined for longer still wait, as they must: the late link may bring a backlog of any age.
