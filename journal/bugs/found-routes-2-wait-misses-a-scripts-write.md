# found/routes-2: `WAIT` confirms copies of a script's write that no other cell has

**Found by** a model tester, on 0.6.0.

**How it showed.** At a depot that was cut off, `WAIT 2` gave 2 after a script with no declared key.

**Cause.** Writes were noted at the declared keys.

**Fix.** A script that runs on its connection is noted at the keys that it locked. A forwarded one is noted in every range of its [reach](../keys-that-scripts-find.md).

**Test.** `scripts::wait_follows_a_script_that_declares_no_key` in `session`.
