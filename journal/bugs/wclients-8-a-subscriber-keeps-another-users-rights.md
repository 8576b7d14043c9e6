# A subscriber kept the rights of its first user

**Found by** a model tester, between 0.6.0 and 0.7.0.

**How it showed.** A RESP3 subscriber signed in as another user, and still heard of keys that only the first could read. Once that one was removed it heard nothing, and stayed open.

**Cause.** A subscription goes by the user who made it, at every cell that announces to it.

**Fix.** Such a connection is closed after the reply, as is one that loses its channels. Moving its subscriptions to the new user could lose or repeat messages in silence.

**Test.** `access::rules::a_subscriber_that_signs_in_as_another_user_keeps_nothing_of_the_first_ones_rights` in `sessions`.
