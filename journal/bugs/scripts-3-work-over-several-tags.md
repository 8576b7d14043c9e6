# scripts-3: scripts and transactions over several tags have two winners

**Found by** a model tester, and while mending scripts. 0.6.0 has it too.

**Shows as** BullMQ with no hash tag in its prefix losing about 6% of its jobs over three depots, with no fault. With a tag it loses none.

**Cause.** Such work is decided at its first key's leader. Two scripts with different first keys run at two cells, and both count on from one number.

A `WATCH` of keys with different leaders had the opposite fault. Each key was sighted at its own leader, so `EXEC` always found the watch tripped.

**Fix.** The home that runs such work [takes the lease of each key](../deciding-in-one-place.md#several-leases) that it depends on. All keys of a watch are sighted at the first one's leader.

**What failed.** A script that waited for a found key's lease ran again at each look, and its undone try woke the next. It now gets the leases of its last try first.

**Tests.** `scripts::found_keys::scripts_whose_first_keys_have_different_leaders_…` and `one_winner::several_tags::` in `sessions`.
