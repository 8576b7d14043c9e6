# uvalues-4: in a transaction, a hopeless take makes a small take of the same key `SHORT`

**This is open, and no fix was built.**

**Found by** the tester of values.

**How it showed.** The core had 100. At a ship with no share, `MULTI; STOCK.TAKE a 2; STOCK.TAKE a 500; EXEC` gave `SHORT` to both.

**Cause.** A transaction asks for the sum of a key's takes, and an errand that cannot get it all brings nothing. To try: ask again without the largest take.

**Test.** `stock::a_hopeless_take_in_a_transaction_leaves_a_small_one_its_stock` in `cells`, which is expected to fail.
