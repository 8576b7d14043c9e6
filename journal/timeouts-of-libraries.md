# Each connection's wait follows its library

**Problem.** Every connection waited 2.6 s for other cells, and gave up at 2.85 s. Jedis' cluster client sends a request again after 2 s: at a round trip of 2.2 s, 4 increments counted as 20.
go-redis does so after 3 s, and on a busy machine the margin of 0.15 s was not always enough ([faults-5](bugs/faults-5-the-suite-on-a-crowded-machine.md)).

**Decision.** One table, `session/src/connection/libraries.rs`, has each library's timeout and margin, and the wait follows from them. The router and admission take the connection's wait, so no replica is promised more time than its client gives.

| library | wait | last reply | timeout |
| --- | --- | --- | --- |
| Jedis | 1.45 s | 1.7 s | 2 s |
| go-redis | 2.15 s | 2.4 s | 3 s |
| unnamed, in small letters | 2.15 s | 2.4 s | 3 s, if it is an old go-redis |
| other unnamed | 2.6 s | 2.85 s | unknown |

Jedis' margin is half of go-redis', since a decision waits up to 1.3 s for a dead leader before it tries the next.

**Tried, and undone: a wider margin for unnamed clients.**

| their wait | tests of sessions that failed |
| --- | --- |
| 2.15 s | 21 of 712 |
| 2.4 s | 14 of 712 |

About half of those only expect a refusal at 2.6 s. The others are service that would be lost. A write behind one that was given up, or the first after a restart, waits out a lease of up to 2.6 s. A leader whose homes are 2 s away
serves no first client, and a far pop is refused. Every client that sends no name would pay that, to protect those few that send none and also resend after 3 s, on a machine that holds a cell up for over 0.15 s.
Shortening the lease too would only move the limit to slower links.

**An old go-redis is known by its letters.** It is the one library known to send no name and resend after 3 s, and its source writes every command's name in small letters. So a connection whose first command is written so gets its margin, until it names itself.
Other unnamed clients that write so pay for that, and those that write capitals keep the whole wait. This was not run with an old go-redis. One whose first command is a hand-written one in capitals is missed.

**Still open** for any other client that resends after 3 s. The fault suite's is one, and was left as it is. The manual gives those a longer timeout, and `an_unnamed_client_that_writes_capitals_…` is expected to fail.

**Cost.** go-redis and Jedis get `BEHIND` in those cases, and Jedis gets `UNCERTAIN` for every forwarded write at a round trip of over 1.7 s.

**Tests.** `libraries` in `sessions`.
