# merges-1: a drain stands still behind forwarded replies

**How it showed.** It came from the list of known bugs of 0.3.0. A drain that was due in 32 s had moved almost nothing after 150 s, while readers filled the other direction of its
line. It was the failure of seed 51009 of the fault suite.

**Cause.** A lane that was overtaken got one *message* for each 64 kB of the others. The acknowledgements that give an upload its credit are a few bytes each,
so under four left in a second.

**Fix.** Each lane's turn is counted in bytes. Sync keeps half of the link, and any other lane a fifth.

**Test.** `whatever_lane_is_full_each_later_one_gets_its_share_in_messages_of_any_size` in `crates/runtime/net`. It replaces
`a_full_urgent_lane_does_not_starve_bulk`, which checked one pair of lanes and one size.

**Cost.** Beside a backlog, requests get half of a full link, where they got four fifths.
