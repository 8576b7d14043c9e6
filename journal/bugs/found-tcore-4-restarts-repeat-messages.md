# found/tcore-4: clean restarts of depots repeat a ship's messages

**Found by** a model tester, between 0.6.0 and 0.7.0.

**How it showed.** A ship published 10 messages, and three depots restarted in turn. Subscribers that reconnected heard 30, 20 and 20.

**Cause.** A ship sends its last 10 s again to each new uplink, and a restarted depot has forgotten which it has had.

**Fix.** A message that is sent again carries its age, and a depot gives it to none of its subscriptions that began after it. The time under way is not counted, which errs towards delivery: a depot that restarts and is subscribed to within that time can still repeat one. Sending only unconfirmed messages was not chosen, since the old uplink may have reached only some cells.

**Test.** `a_subscriber_at_a_restarted_depot_hears_nothing_from_before_it_came` in `sessions`.
