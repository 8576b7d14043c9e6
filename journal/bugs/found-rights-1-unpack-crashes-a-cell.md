# found/rights-1: `unpack` over a wide range crashes a cell

**Found by** a model tester, on 0.6.0. It needs only the right to run `EVAL_RO`.

**How it showed.** `unpack({1, 2, 3}, 0, 2147483647)` killed the depot that ran it with SIGSEGV. Sent through a ship, it killed all three.

**Cause.** Lua 5.1 counts the range in a C `int`. The count overflows, the compiler has dropped the test for that, and values are pushed past the end of the stack.

**Fix.** The sandbox refuses bounds that do not fit 32 bits, and ranges whose count might not. Building Lua with `-fwrapv` was not chosen, since a build from outside the repository's folder would lose the flag.

**Test.** `unpacking_a_range_that_32_bits_cannot_count_is_an_error` in `script`.
