# One rule for reads, for every command

**The problem.** In 0.7.0 only commands that were flagged as reads waited for an overdue key. A model tester had a dark ship delete sessions. At a depot, 70 s after its return, `GET` gave nil and `GETEX` gave 11 of 20.
`GETDEL`, `SET … GET`, `GEORADIUS`, conditions and pops went by old values too, and a query gave a sum of 676 for 100. Another list, of the commands that decide, had missed `APPEND`: linked depots lost 400 of 600.

**The cause of both** was a list whose default was the unsafe side.

## Commands

`types/src/deciding.rs` now lists what is safe, and a write that it does not name decides and reads. `Command::reads` is the one question that sessions ask.

| option | verdict |
| --- | --- |
| Fetch for each command whose reply shows a value | `ZREMRANGEBYSCORE` and `COPY` show none, and still act on an old one. |
| Leave out the keys that a command only writes, such as the target of a `STORE` | It saves one fetch, needs a second table of key positions, and leaves a ship's members in a target that the client takes for replaced. |
| All keys of all but plain writes | Chosen. |

No message changed. A replica of 0.7 already honours `Work::Read` and a script's `reads` for a write.

**Four ways to the replica passed the check,** and the list alone would have missed them: a streak of writes to one key, a token's write, the later looks of a pop that waits, and `WATCH` at a cell that holds the key.
The last three now go to the router if their keys are not current. That also mended a false `BEHIND` for a token's repeat of a transaction or script, which was judged before its saved reply was looked for.

**Causes are apart.** A lock follows the rule for reads, but still does not wait for a ship's link because a queue of its tag was popped.

**Cost.** One match for each write. `APPEND` and its like cost what `SET NX` does.

## Listings and queries

| option | verdict |
| --- | --- |
| Refuse as `STRICT` does | It refuses in the first minute too, and under steady writes. |
| Refuse while the replica's knowledge lacks a write that is due | A ship that holds `*` has one vector for the ring, so a quiet tag would be refused until the sweep had passed it. |
| The same, unless the link's list of changed keys has no mark there | Chosen. |
| Match the pattern against the list's names, or fetch the named keys | Not built. Only small keys are named, and one name stands for a mark that two keys may share. So it could leave out a key in silence. |

So a pattern or prefix without a whole tag is refused even if no changed key matches it.

A replica appends to each answer whether it was overdue, and the asking cell judges. A new kind of request would have had to wait for the end of an upgrade. After one overdue answer the walk asks by strict steps, which do no work.

**Tests.** `overdue::` in `sessions` calls every command of the table, in four forms, at five kinds of port. `overdue_walks::` has the listings.
