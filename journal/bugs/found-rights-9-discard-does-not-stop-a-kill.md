# found/rights-9: some commands act when they are queued

**Found by** a model tester, on 0.6.0.

**How it showed.** `MULTI`, `CLIENT KILL`, `SCRIPT FLUSH`, `CONFIG SET`, `DISCARD` closed the client, flushed the scripts and changed the setting.

**Cause.** Commands with no effect are answered when they are queued. That went by the command's name, and these subcommands have one.

**Fix.** Those three, `CONFIG RESETSTAT` and `SLOWLOG RESET` are refused in a transaction, and abort it. Running them at `EXEC` was not chosen, since the transaction may then still be refused at another cell. `SCRIPT LOAD`, `CLIENT SETNAME` and `CLIENT SETINFO` still act when queued: they only fill a cache or label the connection.

**Test.** `a_discarded_transaction_leaves_the_cell_as_it_was` in `sessions`.
