# found/acore-4 and acore-6: a token's repeat misses the keys that its script found

**Found by** a model tester.

**How it showed.** After the repeat of `MESH ONCE t EVAL`, `WAIT OWN` confirmed copies of an undeclared key that no other cell had. At a home behind a backlog, the repeat's own connection read such a key as nil.

**Cause.** A repeat does not run the script, so it knew only the declared keys.

**Fix.** The note of the reply has the positions of the found keys. A question that lacks some of them is answered with those, and no reply, and is asked again with all.
So `WAIT` and the router treat them as declared, with no rule of their own. A repeat that runs into the note directly has them added, or is sent back for a wider reach.

**Also.** A replica's own `UNCERTAIN`, as from a failed disk, counted as proof that the token was unused, and its binding was dropped. The binding now stays.
The tester suspected that `WAIT OWN` overcounts for a repeat whose range has moved. It does not, since receipts stay with the cell that ran the write, and a test now holds that.

**What failed.** At first a new leader of cluster clients, which asks the last for a reply, did not ask a second time. It now shares the code (`leaders::the_next_leader_gets_the_reply_of_a_script_that_found_keys_too`).

**Not chosen.** Counting every repeat of a script for the whole ring needs no note, but one dead home would then lower its `WAIT`, and all reads would be owed.

**Cost.** About 10 bytes for each found key while the token lives, and a second round trip for such a repeat. Tokens of 0.6.0 have no positions, and another cell is told of them only once the upgrade is finished.

**Tests,** in `scripts::found_keys` of `sessions`: `wait_after_a_tokens_repeat_follows_the_keys_that_its_script_found` and `a_session_reads_what_its_tokens_repeat_has_written_to_a_found_key`.
