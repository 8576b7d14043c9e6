# found/tclients-9: a new uplink reorders a publisher's messages

**Found by** a model tester, between 0.6.0 and 0.7.0.

**How it showed.** After a clean restart of a ship's uplink, a subscriber of two channels got message 252 before 225.

**Cause.** The new uplink sends what was missed for one subscription after another.

**Fix.** The ship holds messages until each of its subscriptions is answered, and then puts each run's in the order of their stamps.

**Test.** `a_new_uplink_keeps_a_publishers_order_across_channels` in `sessions`.
