# scripts-2: a script that named a key by its own entry's id never ended

**Fixed. Found by** a model tester, before 0.7.0.

**Showed as** the limit of 2 s, on one cell with no fault.

**Cause.** Two fixes met. A script is undone and tried again once it has found a key. And since [specs-11](found-specs-11-stream-ids-pass-53-bits.md) each `XADD *` draws a new id, so each try found another key.

**Fix.** A later try first asks for the id that the last one got. If the stream has passed that meanwhile, it gets a new one.

**Failed attempt.** Deriving the id from the stream alone made an id twice after a removal, which two property tests caught.

**Left.** While a stream has an id of another cell that is far ahead of the clock, no id below it can be asked for, and such a script [still fails](scripts-4-a-key-named-by-an-id-ahead-of-the-clock.md).

**Test.** `scripts::found_keys::a_script_can_name_a_key_by_the_id_of_its_own_entry` in `sessions`.
