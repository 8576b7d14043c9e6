# messages-1: a paused depot missed messages, and its subscriber stayed open

**Fixed. Found by** two model testers, the second as cclients-4, each in one run of two.

**How it showed.** A depot that was paused for 2 s missed 176 of 854 messages of 30 kB.

**Cause.** A silent link holds up no publisher, and took no more messages once 8 MiB had queued, or 1 MiB at a ship. Nobody was told.
Nor was anybody when a new link between depots came too late for the kept 4 MiB or 10 s.

**First fix.** A core cell notes the stamp, the channel and the age of the last such message of each run and channel, and sends those before any later message (`notify/lost.rs`).
A depot that has not had that stamp closes the subscribers that began before it. A ship has only one way for its messages, so its publishers now wait for a silent uplink as for a slow one.

**Wrong at first.** Only the cell that a message came to first told of its loss. So nobody did if that had restarted, or the message's ship was dark, as a model tester found (dclients-1).
Now each depot also tells of the runs that no linked cell speaks for. And an uplink that had restarted closed its ships' subscribers for messages that they had heard (dclients-4). It now goes by their own stamps.

**Not chosen.** If a depot's publishers waited too, one paused depot would hold up all others. A gap in the stamps would need no new message, but names no channel, and shows no loss at the end.

**What that left.** A loss was kept for 5 minutes, and only in memory. So a depot that was cut off for longer, or until all others had restarted, was told nothing.

**Fix.** That table is gone, and [the receiver judges](../judging-lost-messages.md) by each run's numbers. It closes the subscribers of all channels.

**Tests,** in `sessions/subscribers.rs`: `a_silent_depot_closes_…`, `a_depots_new_link_closes_…`, the three `a_depot_that_was_cut_off_…`, `a_depot_that_crashes_…`, `an_uplink_that_has_restarted_…`,
`a_subscriber_is_closed_for_a_lost_message_…` and `a_ship_whose_uplink_is_silent_…`.
