# A forbidden subcommand ran

**Found by** a model tester, between 0.6.0 and 0.7.0.

**How it showed.** A user with `+@stream -xgroup|destroy` destroyed a group, and `+xgroup|create` allowed nothing. A user with `-exec` ran a transaction by `MESH ONCE t EXEC`.

**Cause.** Data commands were checked with no first argument, and the token's path to `EXEC` checked only `MESH ONCE`.

**Fix.** Both are checked in full. Three more rules were accepted and ignored:

- `-publish|orders` did not hold in a script. It does now.
- `-mesh|flush|on`, `-xgroup|` and `-@stream|destroy` can fit no command. They are refused, [except in a cell's existing file](wrights-1-an-old-rule-stops-an-upgraded-cell.md).
- `-@keyspace` left `KEYS`, `FLUSHALL` and `FLUSHDB`, which Redis counts among it. It takes them away now. `+@keyspace` still does not give them, so that no user gains a flush by an upgrade.

**Limit.** The word after the bar is any first argument, so a misspelt one is not refused.

**Test.** `access::rules` in `sessions`.
