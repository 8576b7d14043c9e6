# messages-1: a paused depot missed messages, and its subscriber stayed open

**Fixed within the limits below. Found by** two model testers, the second as cclients-4, each in one run of two.

**How it showed.** A depot that was paused for 2 s missed 176 of 854 messages of 30 kB.

**Cause.** A silent link holds up no publisher, and took no more messages once 8 MiB had queued, or 1 MiB at a ship. Nobody was told.
Nor was anybody when a new link between depots came too late for the kept 4 MiB or 10 s.

**Fix.** A core cell notes the stamp, the channel and the age of the last such message of each run and channel, and sends those before any later message (`notify/lost.rs`).
A depot that has not had that stamp closes the subscribers that began before it. A ship has only one way for its messages, so its publishers now wait for a silent uplink as for a slow one.

**Wrong at first.** Only the cell that a message came to first told of its loss. So nobody did if that had restarted, or the message's ship was dark, as a model tester found (dclients-1).
Now each depot also tells of the runs that no linked cell speaks for. And an uplink that had restarted closed its ships' subscribers for messages that they had heard (dclients-4). It now goes by their own stamps.

**Not chosen.** If a depot's publishers waited too, one paused depot would hold up all others. A gap in the stamps would need no new message, but names no channel, and shows no loss at the end.

**Limits.** A loss is kept for 5 minutes, as long as a depot surely remembers what it has had. Beyond 256 KiB of channels' names, it counts for all channels. It is kept in memory, so it goes if every depot that had the message restarts. A dark ship's subscribers are told nothing, as the manual says.

**Cost.** One message of protocol 7, and an entry in a table for each message that leaves the kept ones. A split of the core now closes the subscribers that missed a message.

**Tests,** in `sessions/subscribers.rs`: `a_silent_depot_closes_…`, `a_depots_new_link_closes_…`, `a_depot_that_was_cut_off_…`, `an_uplink_that_has_restarted_…`, `a_subscriber_is_closed_for_a_lost_message_…` and `a_ship_whose_uplink_is_silent_…`.

Two more there are expected to fail for the limits: `a_depot_that_was_cut_off_for_over_five_minutes_…` and `a_depot_that_was_cut_off_learns_of_missed_messages_though_all_others_have_restarted`.
Each first checks the case within the limit: a gap of 260 s, or a restart of one depot.
