# status-1: a cell says that it has caught up before it serves

**Found by** `documents::inserts_in_the_middle_of_an_array_leave_little_metadata`, once, on a busy machine.

**How it showed.** A lone depot gave `caught_up`, and then `NOREPLICA` for the first write.

**Cause.** The status read the mesh's view, which reaches the sessions a moment later, on another task.

**Fix.** `caught_up` also needs the sessions to have an attached view.

**Test.** None of its own, since the gap cannot be widened from outside. With that task paused for 400 ms after each view that has a map, the test above failed 12 of 12 runs without the fix and none with it. A pause before each view showed nothing.

**Cost.** None.
