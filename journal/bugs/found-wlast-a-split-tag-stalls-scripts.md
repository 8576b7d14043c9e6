# A split tag stalled scripts

**Fixed. Found by** a model tester. The fix of [tclients-4](found-tclients-4-an-id-comes-before-its-job.md) had caused it.

**Showed as** `BEHIND` for up to a fifth of the scripts that used an undeclared key, after one split through their tag.

**Cause.** A script waits a moment for a found key that lacks what a named one has. The parts of a split tag sync apart even once it is joined again, so under steady writes that goal kept moving.

**Fix.** It waits so only within the first named key's range. A backlog of which word has come is still awaited in the whole tag.

**Test.** `causes::a_script_does_not_wait_for_one_part_of_a_split_tag_…` in `sessions`.
