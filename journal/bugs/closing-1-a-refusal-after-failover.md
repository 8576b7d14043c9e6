# closing-1: a session is closed for an uncertain write that the suite did not see

**Found by** the fault suite, in about one run of four with a dead home.

**How it showed.** Seconds after a home died, a command got the refusal that closes a session. The suite had recorded no `UNCERTAIN` for its keys, so `pools_outlive_a_home` broke.

**Cause.** The suite's record was wrong, and the cell was right. A `Within` key of the record is a few members of one large collection, which all such keys of a tag share. The cell knows only that collection.
The suite looked for an earlier `UNCERTAIN` under the record's key, and so missed one on other members of the same collection. Each of the five refused commands that were looked at had such a key.

**Wrong guesses.** That a closing session refuses the rest of its pipeline: the check was made to excuse that refusal after any `UNCERTAIN` on the connection, which was weaker, and was undone.
And that the cell matches keys by their tag: a position has 24 bits of the key's own hash.

**Fix.** The suite keeps the uncertain keys by the names that it sends. The two tests in `checkers.rs` demand a clean run again.

**Test.** `session::tests::an_uncertain_write_concerns_all_parts_of_its_key_and_no_other_key` in `crates/tools/faults`. `faults --only dead-home,move` passed 16 times of 16.

**Cost.** None. The check that such a session then ends still looks only at later requests on the same key.

**A second false alarm.** The check took a broken connection for a closed session, but not one that was first told "no cell in reach has all that this session has seen". It now does, if that session then ends
and had been opened before the failover. A second reading found that to be the same excuse as before.
