# found/rights-3: a script that declares no key wins one lock at every depot

**Found by** a model tester, on 0.6.0.

**How it showed.** 200 of 200 locks had several winners.

**Cause.** The leader was that of the first declared key.

**Fix.** [One gate](../keys-that-scripts-find.md): such a script stops at its first key, and is routed by that.

**Test.** `scripts::found_keys::a_lock_has_one_winner` in `session`.
