# tests-6: a new link starts a large value again

**Fixed. Found by** two tests of `large_values` that failed on an overloaded machine ([tests-5](tests-5-failures-on-an-overloaded-machine.md)).

**How it showed.** After a cut, all that had crossed of a large value crossed again.

**Cause.** A link puts its pieces on the cell's shelf when its last task ends. On a busy cell the next link's offer came first, found an empty shelf, and began from nothing.

**Fix.** A link answers no offer until the link before it to that peer is gone.

**Test.** `oversize::a_value_resumes_though_its_next_link_is_up_before_the_last_one_is_cleared_away`. Without the fix 4.5 MB cross for 3 MB.

**Cost.** A large value waits for the ended link's last step. Small writes do not.

**Wrong guesses.** Keeping a whole value's pieces until it is merged changed nothing. Nor is the low priority of the threads that unpack pieces to blame: they get two fifths of a normal share.
