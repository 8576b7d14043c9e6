# aclients-2: a text of numbers compiled for over 30 s

**Found** by a model tester. 0.6.0 has it too.

**How it showed.** A table of 170,000 numbers that Lua hashes alike got no reply.

**Cause.** The fix of [rights-7](found-rights-7-a-script-outlasts-its-time.md) took the compiler for one that cannot be interrupted, and counted the slow kinds of text that it knew of.

**Fix.** The compiler reads the text in pieces, and is stopped between two after 1 s of processor time. The counts are gone.

**Test.** `extremes::a_text_that_would_compile_for_minutes_is_refused` in `script`.
