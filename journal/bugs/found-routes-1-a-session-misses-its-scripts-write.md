# found/routes-1: a session misses its script's write to an undeclared key

**Found by** a model tester, on 0.6.0.

**How it showed.** A third of the `GET`s after such a script gave nil, and a `DEL` after it was lost.

**Cause.** The router owed the leader's answer only at the declared keys. A script with no key also overtook its pipeline.

**Fix.** [One gate](../keys-that-scripts-find.md): the script stands for its keys' whole tags.

**Test.** `scripts::found_keys::a_session_and_its_scripts_see_each_others_writes_in_order` in `session`.
