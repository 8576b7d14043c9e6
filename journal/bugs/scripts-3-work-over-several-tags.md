# scripts-3: scripts and transactions over several tags have two winners

**Open. Found by** a model tester, and while mending scripts. 0.6.0 has it too.

**Shows as** BullMQ with no hash tag in its prefix losing about 6% of its jobs over three depots, with no fault. With a tag it loses none.

**Cause.** Such work is decided at its first key's leader. Two scripts with different first keys run at two cells, and both count on from one number.

**Not tried.** The leader would need the lease of every key, or such work would have to be refused.

**Test.** `scripts::found_keys::scripts_whose_first_keys_have_different_leaders_…` in `sessions` is expected to fail.
