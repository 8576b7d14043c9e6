# Deciding in one place

With every link up, depots that sent `SET NX` at one instant had more than one winner in four races of five. Homes that are cut apart may still give two, since every cell stays writable. Nothing else should.
The options were weighed on paper.

## How work gets to the leader

| option | why not |
| --- | --- |
| Ask the leader by name, as a question | Questions skip the fences and needs that keep a session's writes in order, and tokens could not follow. |
| Another home passes the command on | A write's lease would have to span two clocks, and a lost answer would leave a doubt at a cell that the asker never used. |
| Make the leader every route's server | A home would forward all its reads. |
| **A detour in the router** | Chosen. A request over several ranges already goes to another replica than its route's, with all that it needs. |

A leader that cannot be dialed is *sought*: another depot carries the link, as it does for sync. That needed no new message.

## Who the leader is

0.6.0 used the lease of cluster clients, and went on without it after 1.3 s. Six paths did so, and each gave two winners. Barring them one by one, with stand-ins and longer timers, left more.
Now the leader is whoever has the lease, and `leaders/deciding/lease.rs` has the whole protocol.

| choice | why |
| --- | --- |
| A home bids when it is sent work | Naming a leader by gossip needs all homes to agree on who is up, fit and caught up. A home that cannot serve simply does not bid. |
| A promise is exclusive, and is released | If homes only recorded bids, a failed bidder would disturb the leader's renewals, or majorities could take turns. |
| A takeover hears all homes but one | A confirmed decision is on two homes. With five, a majority could miss both. |
| The lease is checked again when the reply leaves | A script takes seconds, and a process can be paused anywhere. A lapse that no other cell has used is forgiven, or a busy machine would give `UNCERTAIN`. |
| Gossip can only make a home wait | A home is away once its link has been silent for a timeout *and* no core cell reports a link to it. |
| No more decisions begin while one lacks its copy | They can still be refused truthfully. Going on after a wait, as cluster ports do, would let a crash undo them. |

`leaders/deciding/tests.rs` runs the protocol alone among two to five homes, with late, lost and reordered messages, pauses and restarts. It asserts that no number is confirmed twice. It has no changes of the map.

## Late copies

Sync makes a decision's copy in calm times. After 0.1 s the leader sends the key itself to every other home, as forwarded work: `leaders/deciding/express.rs`.

| option | why not |
| --- | --- |
| Raise the key's priority in sync | It would stay behind the batches under way, and a slow disk gives no credit. Not every two homes sync with each other. |
| Have the second home fetch the key | One more round trip. And the answer "it has not changed" is only in memory, so a backlog could bring a popped element back. It is the last resort, for a large key that history does not reach back for. |
| Go on without a copy after a wait | The leader's crash would undo a confirmed decision. |
| **An excerpt of history, or else the key's state** | Chosen. It cuts the receiver's knowledge around the key until the backlog has passed, so a home takes no new key beyond 16,384 stretches. |

## Waking a decision

A lone `SET NX` took 4 to 5.4 ms where a `SET` took 0.7. Its waiter looked every millisecond: first to find it synced, which only then hurried the links, and again to find it confirmed.
And the replication thread rested at least 0.5 ms between any two turns, of which a decision needs one at the leader and two at the second home.

Now the sync wakes it, it hurries the links once, and any core cell's answer on a link or to a bid wakes it again. Timers remain for a copy that is late, and for a counter's stragglers.
The thread's rest is a budget, a quarter of a processor as before, with 1 ms in hand.

| ms, four depots on four processors, `quick` builds, two runs | `SET` | `SET NX` before | after |
| --- | --- | --- | --- |
| the leader | 0.7 to 0.9 | 4.0, 4.1 | 2.6, 2.7 |
| the other three | 0.7 to 1.1 | 4.3 to 5.4 | 3.0 to 3.4 |

The two changes were not timed apart here. In an earlier trial the waking gave 2.5 to 1.8 ms at the leader, and having no rest 1.7, and at the third home 4.3, 3.4 and 2.8.
What is left is two commits in a row, and eight hand-overs between threads.

Hurrying only once nearly broke one case. Work that writes nothing may show writes that are later in the log than its own place, so it hurries the links until those are synced too.

## Pipelines

At ordinary ports `XADD` and `EVAL` ran at a tenth of their rate at cluster ports. A range has three leaders and one server, so most decisions were detours, and nothing may be under way beside a detour.
That rule came from when the router kept order by range. Since [floors](floors-for-keys.md) it knows where each key's requests are, and a request needs only what its own keys have shown.

| option | outcome |
| --- | --- |
| Order them by key | `SET {t}job; XADD {t}queue` could make the entry first, at another home. |
| **Order them by hash tag** | Chosen. A tag has one leader, so it costs a pipeline of decisions nothing. No order between tags was ever kept where the leader is the server. |
| Let any script be passed, and refuse it if it then finds a key that a later command has used | Where every depot holds everything, a script may use any key, so that would break a promise. |
| Remember which scripts have never found a key | The next call may. |
| **Read from the text that it cannot** | Chosen. It covers the scripts of locks and most rate limiters, but not one that puts a key in a variable. Such a script is confined to its tags as on a cluster port, so a wrong reading would give `CROSSSLOT`, and no wrong order. |

An answer from a leader also made a debt and started a check of its range. At a depot that is no home it now makes only a floor, as a steered one does.

On three crowded processors, with `quick` builds, six depots took 3,000 pipelined `XADD`s a second before and 13,000 after, and 2,000 `EVAL`s before and 5,000 to 8,000 after.

### Pushes and pops

Timing every command at a depot that is no home showed the worst gap of all: a pipeline of `RPUSH` and `LPOP` ran at 1,000 a second, and at the leader at 40,000. The push went to the range's server and the pop to the leader,
and each waited for the other to cross between them. **Taking away the debt made that 400,** since the check's probes had been hurrying that link. I had taken them for pure cost.

So a depot remembers for 2 s which tags it has had decided, and sends their plain writes to the leader too. Reads go there only if the server would hold them, so a busy tag's reads stay spread over its homes.

| thousands a second, at a depot that is no home | a release build of before | a `quick` build of after |
| --- | --- | --- |
| `RPUSH`, `LPOP` | 1.0 | 14 |
| `ZADD`, `ZPOPMIN` | 1.4 | 26 |
| `APPEND`, `SET` | 8 | 34 |
| a script that reads | 1.9 | 32 |

**At a home that is not the leader, pushes and pops still run at about 1,200.** It must take a push by itself, in case it is cut off, so each pair crosses to the leader and back by sync. A field cell is not steered, and gains nothing either.

The errors that `bench_cluster.py` counts for these two are `BEHIND`. `valkey-benchmark` stops at any error on an ordinary port, and did not. So they are the refusals of requests that were under way when it closed its connections.

## Several leases

Work over several tags takes all its leases to one home, and so does work that cannot use the first. Two homes may then each hold what the other needs.
Letting the earlier name go first starved the others: 125 of 300 scripts got `BEHIND`. Now each bid says since when its work has waited, and the oldest goes first. Clocks decide only whose turn it is.

A script goes to the leader with the earliest name among those of its declared keys. So a library's scripts mostly meet at one cell.

## What it costs

- Each decision waits for a second home's sync, but for a plain `XADD`. Pipelined decisions on one key no longer share a record, unless the key has one home.
- A home that is cut off refuses decisions for 3 to 5 s, and so does the survivor of two homes.
- On a link with a round trip of over 0.1 s, a decision crosses twice.
- A lease stays at least 50 ms where it has been taken. BullMQ with no tag runs at about half the speed that it has with one.

## Left open

- A home that asks owes the answer until its replica has it. Its other requests on that range pass the router meanwhile.
- [Most transactions that write and read](bugs/deciding-7-transactions-that-write-and-read.md) do not decide.
