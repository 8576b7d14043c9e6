# deciding-12: two finds of a stress of moves and clean restarts

**Both are open and untraced, and have no test.** They came in one run of three, on a machine whose disk and processors were overloaded.

**A false report of lost writes.** Two seconds after a depot's clean restart, cells logged `lost writes: their disk is gone` for it. No disk was lost, and the check missed no write.

**A cluster client's pipeline out of order.** During a stop and a move, redis-py sent a read, a write and a read of one key. The first read showed that write, and more than the second did.
A guess is that only the first was redirected, and was sent again after the others had run.
