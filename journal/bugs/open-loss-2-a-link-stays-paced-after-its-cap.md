# A link stays paced at 64 kbit/s after its cap has gone

**Found by** a model, as a tester of 0.8.0, while it reproduced the loss of counters in a move.

**How it showed.** Two minutes after a cap of 100 kbit/s had been lifted, `ss` showed two links between depots with a highest pacing rate of 64 and 88 kbit/s, and a round trip of 0.2 ms. A move did not end, and reads got `BEHIND`.

**Cause.** A cell [caps a full link](../steering-bbr.md) whose least round trip is 20 ms or more, and steers no shorter one. A link that begins behind a long queue looks long, and is capped.
Once the queue has gone its least round trip falls, and the code returned before it looked at the cap. Nothing else lifts one.

**Fix.** A capped link that turns out to be short is set free.

**Test.** `congestion::tests::a_capped_link_that_turns_out_to_be_short_is_set_free`. With real cells, two depots linked behind an `htb` class of 200 kbit/s that other traffic kept full, and were given 2 MB to sync. The class was then raised to 10 Gbit/s.
In two runs of three, 0.8.0 was still capped at 82 kbit/s and not level 30 s later. With the fix, three of three were level within 5.5 s.

**Cost.** None.

**Not the same bug.** The pacer's marked test is about a link that has become *slower*, and [stays open](merges-6-forwarded-reads-collapse.md).
