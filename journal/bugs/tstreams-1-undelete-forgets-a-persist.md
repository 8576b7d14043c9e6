# Undelete forgot a `PERSIST`

**Fixed.** A model tester found it on real cells.

**How it showed.** A depot's `PERSIST` beats a dark ship's `EXPIRE`. After `DEL` and undelete the ship's deadline won, and the key went everywhere.

**Cause.** `KEY.REVIVE` wrote a life only for a key with a deadline, while the heirs put the data under the ship's.

**Fix.** An endless life comes back too. That alone failed, because the new life passed for one that had replaced the deleted life, and so overruled itself. No heir overrules a life now.

**Test.** `revival::a_persist_comes_back_with_its_key` in `types`.
