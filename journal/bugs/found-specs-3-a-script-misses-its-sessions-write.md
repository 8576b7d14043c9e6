# found/specs-3: a script misses its session's write to an undeclared key

**Found by** a model tester, on 0.6.0.

**How it showed.** A fifth of the scripts got nil for a key that their connection had just set.

**Cause.** The leader waited for the session's past only at the declared keys.

**Fix.** [One gate](../keys-that-scripts-find.md): each found key must have what the session needs.

**Test.** `scripts::found_keys::a_session_and_its_scripts_see_each_others_writes_in_order` in `session`.
