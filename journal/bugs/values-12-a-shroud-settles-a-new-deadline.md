# values-12: a shroud that was due let the keeper delete too early

**Found by** a test of the attempt at [wcore-1](wcore-1-a-refilled-key-shows-expired-members.md). It was not shown on real cells.

**How it showed.** A large key with a deadline was deleted and made again. Later came `EXPIRE k 0` ‖ `PERSIST k`, and the key was lost, though the longer life wins.

**Cause.** The old shroud made the key due. The keeper then deleted all that had ended, and a deadline in the past has ended at any time, although not every replica had reported since.

**Fix.** A key that is due only for its shrouds has them lifted, and nothing else.

**Test.** `arriving::a_stored_shroud_that_is_due_settles_no_later_deadline_in_the_past` fails without the fix.

**Cost.** None.
