# uclients-6 and uclients-9: a full home silences subscribers and listings

**Found by** the tester of clients.

**How it showed.** One depot of three was full. For as long as that lasted, a ship that forwards to it heard no events, and its `MESH CHANGES` and `KEYS` lacked what the others had taken. `GET` had it.

**Cause.** A full home merges nothing, and answers reads from fetched keys, which have no history.

**Fix, for subscribers at other cells.** A cell whose disk takes no writes announces nothing of a range that has another active home. Its listeners go on at that one, with no gap.

**Test.** `notifications::a_subscriber_goes_on_at_another_home_while_its_own_has_a_full_disk` in `sessions` fails without the fix.

**Still open, and not tried.** All of these come once the disk has room.

- A cell leaves a full home only after a write was refused there, so its listings and its feed lag until then. To try: a home that lacks writes in reach and cannot merge refuses a walk in the same way.
  `notifications::a_listing_has_what_a_sound_home_took_while_the_other_has_a_full_disk` is expected to fail.
- The full cell's own subscribers hear nothing. They cannot listen to another home as they are, since their reads would not wait for what it announces.

**uclients-9, open and not tried.** With no password, a dark ship reads a key that it does not hold at a neighbour. Its subscribers ask only homes, so they hear nothing until the core is back, and are closed then. It has no test.
