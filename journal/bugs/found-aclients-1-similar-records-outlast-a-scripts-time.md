# aclients-1: similar records kept a script far past its time

**Found** by a model tester. 0.6.0 was slow too, but answered.

**How it showed.** A script that read 110,000 records, alike but for an id, failed for its limit of 2 s only after 39 s. It held its key meanwhile.

**Cause.** Lua 5.1 hashes only some bytes of a long string, so it compared each record with most others. Nothing looked at the time while replies and arguments became Lua's strings.

**Fix.** Both look at it, as every other native walk does.

**Left.** Such a script gets the error of its limit, where Valkey answers. Hashing whole strings needs a changed copy of Lua.

**Test.** `extremes::time_runs_out_while_a_script_is_given_many_strings` in `script`.

**Expected to fail.** `extremes::a_script_takes_records_that_are_nearly_alike_about_as_fast_as_others`. It allows ten times as long.
