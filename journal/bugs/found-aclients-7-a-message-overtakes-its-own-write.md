# found/aclients-7: a message overtakes the write of its own transaction or script

**Found by** a model tester.

**How it showed.** Behind a busy link, a subscriber read the key that a message named, and got nil. It took a token, a forwarded script with an undeclared key, or a transaction that also read 200 keys.

**Causes.** A write with a token that runs at once was not noted as a publisher, so its messages left with no causes. In the other two cases the session took the keys by which a job was routed for those that it had written.

**Fix.** Such a write is noted like any other. A script or a transaction that has found keys, or left some of its own unchanged, says with its reply which it has changed. Its connection's messages name those, also the later ones.

**Also.** A try kept all its calls that may need stock, with no bound. It now keeps 4 MiB of them. A script that has more, and is short, is undone with `OOM`.

**Cost.** Up to 10 bytes of a forwarded reply for each changed key. The keys are told only once the upgrade is finished.

**Tests,** in `scripts` of `sessions`: `a_message_does_not_overtake_the_write_of_a_transaction_or_script` and `a_script_keeps_only_so_many_of_its_calls_for_a_fetch_of_stock`.
