# mesh-5: a device snapshot votes

**Found by** the list of known bugs of 0.3.0.

**How it showed.** One of three voters was rolled back to a snapshot of its device while the only voter that had seen its last promises was cut
off. It voted at once. A confirmed `RETIRE` was undone, and after the heal the voters applied one log to different maps.

**Cause.** There were three.

1. A disk that was no copy voted after hearing one other voter. That one need not have been in the majority that the disk had forgotten.
2. A witness saved what it had heard of other disks up to a second later. If it restarted first, it exposed nobody. The findings did not name this;
   it turned up while testing the first fix.
3. openraft takes it for impossible that applied entries are replaced, so a voter that was overruled kept its state machine.

**Fix.** A starting voter waits until those that it has heard include a member of each majority that it can have been part of. They need not be up at
the same time. A follower saves the others' counts before it answers, and a leader before it reports a change. A voter that is sent other entries
in the place of some that it has applied starts over as a stranger, and gets the leader's map. That covers two snapshots together, which no check can see.

Telling a plain restart from a snapshot by the Raft file's inode was rejected: a real snapshot keeps that too.

**Tests.** In `voters`: `an_old_disk_does_not_vote_while_the_only_witness_of_what_it_forgot_is_away`,
`a_witness_that_stops_at_once_still_knows_that_a_disk_is_old` and `a_voter_whose_applied_entries_are_overruled_ends_with_the_map_of_the_others`. All
three fail on 0.3.0.

**Cost.** With three voters, the map cannot change if one restarts while another is down, until the third is back or an operator sends
`MESH RESTOREVOTERS`. Each change to the map takes one more sync at each voter.
