# sessions-8: after a hold and a restart, answered writes are missed

From the list of known bugs. Both cases need a ship that has just been given a hold, lacks its own last forwarded write, and restarts.

**How it showed.** (a) If the home that ran the write had since left the range, `GET` gave nil. (b) `DEL k; GET k` gave `0; 1`, with all links up.

**Cause.** (a) The write was owed only while its writer was a replica, since the homes have all that a leaver wrote. The ship need not. (b) Writes to held keys ignored that debt, so as not to wait on a link.

**Fix.** (a) A field cell that holds the range owes the write in any case. (b) Only sums, such as `INCR` and `STOCK.TAKE`, still go ahead of it. Every other write waits as a read does.

**What stays open.** A sum's *reply* may lack that write, though the stored value is right once it has come. Making sums wait too was tried. The debt names no keys, so every write to the range then
waited on the link after a restart, and three tests of `held::` failed, which hold the promise that it does not. Forwarding a new range until a probe finds the ship level would end that, and was not built.

**Tests.** `before_restarts::` in the `sessions` tests. `the_reply_to_an_increment_of_a_newly_held_key_counts_one_that_was_answered_before_a_restart` is expected to fail.

**Cost.** After a restart, assignments and removals in a range that the ship once forwarded wait for a round of probes, which takes about a second in the dark.
