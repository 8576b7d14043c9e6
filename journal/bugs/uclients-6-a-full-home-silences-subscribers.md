# uclients-6 and uclients-9: a full home silences subscribers and listings

**Found by** testing clients.

**How it showed.** One depot of three was full. For as long as that lasted, a ship that forwards to it heard no events, and its `MESH CHANGES` and `KEYS` lacked what the others had taken. `GET` had it.

**Cause.** A full home merges nothing, and answers reads from fetched keys, which have no history.

**Fix, for subscribers at other cells.** A cell whose disk takes no writes announces nothing of a range that has another active home. Its listeners go on at that one, with no gap.

**Test.** `notifications::a_subscriber_goes_on_at_another_home_while_its_own_has_a_full_disk` in `sessions` fails without the fix.

**Fix, for listings and the feed at other cells.** A cell left a full home only after a write was refused there. A full home that lacks writes in reach now also turns away the first walk of each range on each link, as one that it
does not serve. The asking cell then asks all replicas, and prefers one that takes writes. Later walks are answered, so a cell that reaches no other home is not refused. No message changes.

**Tests.** `notifications::a_listing_has_what_a_sound_home_took_while_the_other_has_a_full_disk` and `notifications::the_feed_and_a_listing_of_the_ring_have_what_a_sound_home_took_beside_a_full_one` fail without that.

**What stays, at the full cell itself.** It is like a replica behind a backlog. Its feed has what it has merged, a default listing gets `BEHIND` once a write that it lacks is overdue, a `STRICT` listing gets `BEHIND`, and its subscribers and cursors get every change once the disk has room.
`notifications::a_full_homes_own_clients_miss_nothing_once_it_has_room` shows that. Its subscribers cannot listen to another home as they are, since their reads would not wait for what it announces.
Sending all its requests to the other homes would end the delay, and was not built. `notifications::a_full_homes_own_subscriber_hears_at_once_…` is expected to fail.

## uclients-9: a subscriber hears nothing of a key that its cell reads at a field cell

**How it showed.** With no password, a dark ship read a key that it does not hold at a neighbour. Its subscriber heard nothing until the core was back, and was closed then.

**Cause.** Subscribers asked only homes, while requests take a field cell as the last resort.

**Fix.** While no home of a range is linked, its subscribers listen to a linked field cell that holds it: at once in the dark, and otherwise once the homes have had the time for a dial. They go back when a home is linked.
A field cell asks another only in an open cluster, and sends it no password.

**Tests.** `notifications::a_dark_cells_subscriber_hears_the_neighbor_that_it_reads_at_and_then_the_core` in `cells` and `notifications::a_subscriber_hears_a_ship_while_no_home_is_in_reach` in `sessions` fail without the fix.

**Cost.** A dark ship's `SUBSCRIBE` waits for such a neighbour's answer, and its subscriber is closed when that link begins anew.

`notifications::a_listing_at_a_home_with_a_full_disk_is_refused_once_it_lacks_an_overdue_write` in `sessions` holds the full home's own listings to [the rule for reads](../one-rule-for-reads.md).
