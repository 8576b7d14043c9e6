# guards-3: one slow read stops the whole cell

**Found by** the list of known bugs of 0.3.0.

**How it showed.** `HSCAN` with a long pattern held `GET`, `PING` and `MESH STATUS` for 15 s and more.

**Cause.** Matching had no bound, a command holds its shard, and the status locked every shard.

**Fix.** Patterns have limits, and matching counts towards a scan's page. A path has a bound on its steps, its passes over the document and its regular expressions. Figures skip a shard that stays busy. A value of over 1 MiB moves to an annex, as one of many parts did.

A transaction could still repeat a bounded command without end. Once eight threads waited for its shard, other clients did too, and the store took nothing meanwhile. Now one of 4,096 steps, or one that has run
for 50 ms, says that it holds its shards for long, so that commands wait for them without a thread and get `BEHIND` at their deadline. After 30 s it is undone (`session/src/work/watch.rs`).

**Test.** `bad_input::no_pattern_makes_a_page_take_long`, `json::tests::commands::a_small_request_cannot_ask_for_endless_work`, `threads::figures_do_not_wait_for_a_long_command`,
`growth::clients_that_wait_for_a_long_transaction_hold_up_no_others`, `limits::a_transaction_that_runs_too_long_is_undone`.

**Cost.** The new limits, which are in `docs/clients.md` and `docs/documents.md`.

**Still open.** A long command still holds its shard and not only its key, and the store waits for it. `threads::a_long_command_holds_up_only_its_own_key` is expected to fail. Commands that meet one long
step before it is announced still take a thread each.

**Failed attempt.** No command knows in advance that it will be long. So every command took its keys out of their shards, unlocked those, and put the keys back afterwards. Whoever wanted such a key, and the end of an epoch,
waited for its return. The test above then passed, and so did `sessions`. But a hot key's shard was locked twice for each command, while its waiters took that lock to look:

| `redis-benchmark -P 64 -c 32`, three runs each by turns on a busy machine | processor time for each command, before | with it |
| --- | --- | --- |
| `INCR` of one key | 6.0 to 7.8 µs | 8.3 to 11.5 µs |
| `GET` of one key | 5.6 to 6.5 µs | 10.9 to 12.8 µs, at less than half the rate |
| `INCR` of random keys | 6.5 to 7.2 µs | 6.1 to 6.9 µs |

It also closed only half of the bug. A write-back must still wait for the command, so all writes stop once their reserve is used up. And by the code, two large commands that now take turns at their shards would run together,
and one could get `OOM`. So it was undone. Closing all of it needs epochs that end key by key, which is a redesign.
