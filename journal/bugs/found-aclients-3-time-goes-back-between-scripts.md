# found/aclients-3: `TIME` goes back from one script to the next

**Found by** a model tester. 0.6.0 has it too.

**How it showed.** Of 11,080 scripts that stored `TIME` under an undeclared key, 837 read a later time there than their own.

**Cause.** Every try kept the first one's time, so that a script can name a key by it. But the keys are free between tries.

**Fix.** The second try draws a new time with its keys locked. A later try keeps the last one's, unless a script that read the time has ended at one of its keys since. The seed of its random numbers never changes.
Once a script has been overtaken so, the first tries of others in its hash slot wait for its turn to end. Otherwise a script that names a key by the time might never find the same key twice.

**Left.** From its third try on, a script can still read a later time that a client got from `TIME` and stored itself, or a later id in a stream.

**Cost.** A script that names a key by the time takes three tries, not two.

**Tests.** `scripts::the_time_never_goes_back_between_scripts_that_find_their_key` in `cells`, which needs threads. `scripts::a_script_can_name_a_key_by_the_time` in `sessions` guards what worked before.
