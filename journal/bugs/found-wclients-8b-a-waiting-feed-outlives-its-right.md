# found/wclients-8: a waiting `MESH CHANGES` outlived its right

**Fixed. Found by** a model tester.

**Showed as** a page with a key that was written after its user had got `-@all`.

**Cause.** The right to each key was checked at each look, but the right to the command only at the start.

**Fix.** Each look checks both, and a change to the users makes a waiting call look again.

**Test.** `rights::a_waiting_call_for_changes_ends_…` in `sessions`.
