# found/aclients-3: `TIME` goes back from one script to the next

**Found by** a model tester. 0.6.0 has it too.

**How it showed.** Of 11,080 scripts that stored `TIME` under an undeclared key, 837 read a later time there than their own.

**Cause.** Every try kept the first one's time, so that a script can name a key by it. But the keys are free between tries.

**Fix.** The second try draws a new time with its keys locked. A later try keeps the last one's, unless a script that read the time has ended at one of its keys since. The seed of its random numbers never changes.
Once a script has been overtaken so, the first tries of others in its hash slot wait for its turn to end. Otherwise a script that names a key by the time might never find the same key twice.

**Clients and streams.** From its third try on, a script could still read a later time that a client had got from `TIME` and stored itself, or a later id in a stream.
A client's `TIME` now overtakes every script that reads keys, and waits for one that has been overtaken before. A script that keeps its time and reads a later id is undone with `BEHIND`.
To hold back `XADD` as well would have put a check on three paths of a hot command. A time is also drawn from the clock as it is then, and not as it was when the turn began.

**Cost.** A script that names a key by the time takes three tries, not two.

**Tests.** `scripts::the_time_never_goes_back_between_scripts_that_find_their_key` in `cells`, which needs threads, and `scripts::a_script_that_names_a_key_by_the_time_reads_no_later_time_…` beside it. `scripts::a_script_can_name_a_key_by_the_time` in `sessions` guards what worked before.
