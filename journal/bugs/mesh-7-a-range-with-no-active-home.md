# mesh-7: a range with no active home never serves again

**How it showed.** It came from the list of known bugs of 0.3.0. The only home was restored after one start on an empty disk; or the voters forgot a move; or every home was
destroyed, and `RECOVER` was refused because the map still called them active.

**Cause.** Only active holders could vouch, and only for homes on brand-new disks. `RECOVER` went by status, and its heir was the first home even if that was dead.

**Fix.** With no active home, a joining home asks every replica, and any whole disk vouches, its own too. A leaver's handover is not confirmed until some home is filled,
so the only whole disk cannot leave first. `RECOVER` becomes `RecoverAt`, with the homes that are out of reach and an heir that is in reach. The heir catches up with the
linked holders before it serves. The first try judged reach at once, and was refused just after the homes had died, so it now waits 3.5 s for the news.

A later trial found a fourth way: a slot whose homes never started stayed down after they were retired. A range that was never served is now founded by any running home that it is given.

The simulator's ending sends `RECOVER` only for a range that no disk has whole.

**Tests.** In `comebacks::` of `crates/core/mesh`: `the_only_home_serves_from_its_backup`, `a_slot_whose_move_the_voters_have_forgotten` and
`a_slot_whose_homes_are_destroyed`. All fail without the fix. For the fourth way, `a_slot_whose_homes_never_started` in `crates/core/map`.

**Cost.** One new variant of `Change`. `MESH RECOVER` takes 3.5 s.
