# clients-9: a shared token that changed nothing runs again at the next leader

**Found by.** Testing clients.

**How it showed.** `MESH ONCE t DEL order` gave 0, the key was then set, and its slot moved. The same token then deleted it.

**Cause.** Only receipts travel, and a write that changes nothing has no dot and so no receipt.

**Fix.** Under a shared token, such a write puts an item in its first key and removes it again, which gives it both. A write that was refused gets none: the next leader
could only say that it has run, which clients take for success. So it is judged anew there.

**Tests.** `once::a_shared_token_that_changed_nothing_does_not_run_again_at_the_next_leader` in `sessions`. It fails without the fix.

**Cost.** Such a write is synced like any other, leaves one entry in the journal of removals, and has `MESH CHANGES` list its key.
