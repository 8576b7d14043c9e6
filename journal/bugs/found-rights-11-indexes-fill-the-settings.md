# found/rights-11: a limited user's indexes block new passwords

**Found by** a model tester, on 0.6.0.

**How it showed.** A user with no admin right made 43 indexes with long prefixes. `ACL SETUSER` and `MESH REVOKE` were then refused for lack of room.

**Cause.** Indexes share the settings' 512 KiB, and only their number was limited.

**Fix.** Indexes may take 256 KiB, with the names of dropped ones.

New users and indexes also leave the last 32 KiB to other changes.

The names of removed users and dropped indexes were kept for ever, so they could fill the table for good. A change that lacks room now [forgets the oldest](../users.md#forgetting-removed-names), once the upgrade is finished.

**Test.** `indexes_leave_half_of_the_settings_to_operators` and `access::room` in `sessions`, `forgetting` in `map`, and `users::removed_users_give_up_their_room_and_a_dark_ship_brings_none_back` in `cells`.
They replace an expected failure that gave the voters an oversized table directly. The voters still refuse that, since the cell that proposes makes the room.

**Cost, and open.** A user or index that the voters have lost by a restore is not given back if they have since forgotten later removals.
`forgetting::an_entry_that_a_lost_history_made_outlives_the_forgetting_of_later_removals` in `map` is expected to fail.

**Also open.** Each sweep leaves the name of the one that it replaces, 44 bytes for users, and nothing forgets those. The less room is left, the more often a sweep is due.
With about 2 KB free, 149 users were made and removed, and then no new one fitted.
`forgetting::a_user_that_was_made_removed_and_forgotten_takes_no_room` in `map` is expected to fail.

**The lost user is now kept.** No sweep is made while a cell may still have a history that the voters have lost, and the change that needs the room is refused with those cells' names.
The horizon could have bounded that, but a ship may be dark for longer. The map already awaits each field cell after a restore, and a depot counts while it has been dark since before a voter's disk was lost.
Test: `access::room::no_name_is_forgotten_while_…` in `sessions`. The marked test of the bare table stands for a restore that nothing gives away.
