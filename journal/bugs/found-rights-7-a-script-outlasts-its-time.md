# found/rights-7: a script runs far past its time

**Found by** a model tester, on 0.6.0.

**How it showed.** `cjson.encode` in a loop, `table.insert` at -2^31, and compiling 1 MB of `a or` each had no reply after 40 s.

**Cause.** The time was looked at every 200 instructions, however long those took.

**Fix.** Native walks look at the time. So does the hook, and more often as the script's memory grows. Functions of C call others only through Lua. Shifts that no list could need, and texts that the compiler is quadratic in, are refused.

**What is left.** One call of C still cannot be interrupted. Lua 5.1 hashes only some bytes of a long string, so many similar ones are slow to make; the limit then ends the script. Mending either needs a changed Lua.

**Test.** `extremes` in `script`.
