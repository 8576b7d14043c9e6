# uclients-1: a token's repeat gets `MISCONF` though its write has run

**Found by** testing clients.

**How it showed.** An order ran and its reply was lost. The disk then filled, and the repeat got `MISCONF`, which says that nothing was written. The samples take that as final.

**Cause.** The disk refused the write before its token was looked up. A failed disk did the same to the lookup of a reply that it had not saved.

**Fix.** A token that the disk refuses is looked up as a read, and gets its first reply. It gets `UNCERTAIN` if that reply is not saved or cannot be read. So does an unknown token
at a cluster port, since such a disk takes no receipts from other leaders.

**Tests.** In `sessions`: `once::a_repeat_gets_its_first_reply_from_a_disk_that_is_full` and `once::a_disk_that_failed_on_a_tokens_write_does_not_say_that_it_never_ran` fail without the fix.

**Cost.** A new token at the cluster port of a full or failed disk gets `UNCERTAIN` in place of `MISCONF`.
