# clients-11: `MGET` shows half of a transaction at the cell that runs it

Found by testing stock clients.

**How it showed.** Eight counters that only a `MULTI` raised had two values in one `MGET`, just after a cluster client's first command.

**Cause.** While a held range had a debt, a command over several ranges was cut into parts, and the transaction ran between them. [clients-12](clients-12-a-takeover-holds-up-the-ordinary-port.md) made such debts common.

**Fix.** A command on keys that the cell serves is never cut.

**Test.** `held::a_read_of_several_held_keys_is_one_request_while_a_range_owes_something` in the `sessions` tests.

**Cost.** Just after a move, such a command waits for the cell's own replica, as a transaction does.
