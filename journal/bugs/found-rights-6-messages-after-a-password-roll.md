# found/rights-6: a ship publishes into nothing after a password is removed

**Found by** a model tester, on 0.6.0.

**How it showed.** A connection stayed open at a ship while its password was replaced. Each `PUBLISH` got a number, and 0 of 20 reached the core.

**Cause.** Each message carries the last password that the ship was given, and the core drops it if that is wrong.

**Fix.** A field cell refuses `PUBLISH` with `NOPERM`, also in a script, once it knows that the core would refuse its credentials. Any `AUTH` with a present password ends that. Messages that are under way when the password is removed are still dropped, as the removal demands.

**Test.** `a_ship_takes_no_message_while_it_knows_no_password_of_its_user` in `sessions`.

**Open.** Forwarded commands get `NOPERM` before any break in the link, if the account was changed and the password then removed with no request between. The first change makes the ship sign in again at its next request. No fix was tried. `a_connection_at_a_ship_outlives_its_password_until_the_link_breaks` in `sessions` is expected to fail.
