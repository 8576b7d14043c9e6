# clients-5: `WAIT` confirms a removal that was sent again after `UNCERTAIN`

Found by testing stock clients.

**How it showed.** A forwarded `SREM` lost its answer, and its second try gave 0. `WAIT 2` then gave 2, though one disk alone had the removal.

**Cause.** The first try's dot was lost with its answer, and the second changed nothing, so it had none.

**Fix.** A forwarded write that changed nothing counts as all that its home is known to have written there, in any of its runs, since a restart of the home may be what lost the answer.

**Test.** `confirming::wait_follows_a_write_whose_second_try_found_nothing_to_do` in the `sessions` tests.

**Cost.** After such a write, `WAIT` also waits for what that home wrote for other cells' clients.
