# A ship's channel went deaf for good

**Found by** a model tester, between 0.6.0 and 0.7.0.

**How it showed.** After a burst had closed a ship's subscribers, those that came back were confirmed and heard nothing. So did all of a user's after one had subscribed with an old password (wclients-3).

**Cause.** Subscribers share an interest, and only a new interest asked the uplink. One that the uplink had dropped or refused lasted while anybody was in it, and a refusal closed only those who had been confirmed.

**Fix.** Either closes all its subscribers, and the next one asks anew. That holds for a replica's refusal too.

**Test.** `a_channel_that_has_fallen_behind_is_heard_again_by_its_next_subscriber` and `a_subscriber_whose_password_the_core_refuses_is_closed` in `sessions/subscribers.rs`.
