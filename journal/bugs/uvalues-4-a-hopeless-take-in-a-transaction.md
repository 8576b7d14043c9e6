# uvalues-4: in a transaction, a hopeless take makes a small take of the same key `SHORT`

**Found by** the tester of values.

**How it showed.** The core had 100. At a ship with no share, `MULTI; STOCK.TAKE a 2; STOCK.TAKE a 500; EXEC` gave `SHORT` to both.

**Cause.** A transaction asks for the sum of a key's takes, and an errand that cannot get it all brings nothing.

**Fix.** A failed errand shows that its amount is too much, and so is anything above the key's total. The need is worked out again in the transaction's order, without each take that would reach that amount,
and the cell asks for the rest. That goes on until an errand succeeds, nothing is left, or the 2 s are over.

**Test.** `stock::a_hopeless_take_in_a_transaction_leaves_a_small_one_its_stock` in `cells` fails without the fix.

**Cost.** Such a transaction waits for another errand, and for more if much of the stock is out of reach. A single take waits as before.
