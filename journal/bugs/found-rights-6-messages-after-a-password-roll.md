# found/rights-6: a ship publishes into nothing after a password is removed

**Found by** a model tester, on 0.6.0.

**How it showed.** A connection stayed open at a ship while its password was replaced. Each `PUBLISH` got a number, and 0 of 20 reached the core.

**Cause.** Each message carries the last password that the ship was given, and the core drops it if that is wrong.

**Fix.** A field cell refuses `PUBLISH` with `NOPERM`, also in a script, once it knows that the core would refuse its credentials. Any `AUTH` with a present password ends that. Messages that are under way when the password is removed are still dropped, as the removal demands.

**Test.** `a_ship_takes_no_message_while_it_knows_no_password_of_its_user` in `sessions`.

**Forwarded commands** got `NOPERM` too, before any break in the link. A ship signs in on each stream of a link, and again after each change to the account, and the home judged each time anew.
It now keeps a user that was proved anywhere on that link until the link ends. A home that has never seen the proof still refuses, since a thief with the removed password would send the same.

`a_connection_at_a_ship_outlives_its_password_until_the_link_breaks` in `sessions` shows that, and `users::a_user_that_a_ship_has_proved_outlives_its_password_on_all_of_that_link` in `cells`.

**Expected to fail.** `rights::a_connection_at_a_ship_still_publishes_after_its_password_was_removed` and `…_outlives_its_password_on_a_new_link_too` in `sessions`.
