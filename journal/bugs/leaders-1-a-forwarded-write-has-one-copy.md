# leaders-1: a write that a leader forwards is answered with one copy

A cluster client's replies went back until a dead depot returned. The writes then merged, unless its disk was lost. 0.7.0 has it too, and so has a cluster until `MESH UPGRADE FINISH`.

**Found by** a record of cluster clients under faults. Two connections got the same reply to `INCR` from a leader that had just restarted, so that leader had not run both itself.

**How it showed.** Each client increments its own counter, and a home that does not lead is killed.

| the leader | kills after which replies went back | on 0.7.0 |
| --- | --- | --- |
| is no home of one part of a split tag | 1 of 3, at all 12 counters, as from 2,057 to 2,055. That was the home that it forwarded to. | the same |
| was restored from a backup, and is catching up | 4 of 4, at 6 or 7 of 36 counters | not run |
| has started on an empty disk within the last second or so | 1 of 17, at 17 of 36 | 3 of 3 |
| has restarted on its own disk, and so catches up at once | 0 of 7 | 0 of 3 |

The first takes one fault, and the balancer may split a tag by itself. For the second, the other two homes were 80 ms apart.

**Cause.** A hash slot has one leader, which forwards the keys that it does not serve. `Session::hold_replies` held a reply only for the leader's own writes.
The home that runs a forwarded request answered as it does for the ordinary port, once its own disk had the write. When it dies, the leader closes the connections that saw that, but a cluster client's session is all its connections.

A home that has cluster clients of its own sends carbons of all its writes. No reply here waited for those, but they probably explain why the third row had become rare.

**Options.**

| option | verdict |
| --- | --- |
| The leader holds the reply, and asks the homes as `WAIT` does | It does not cover a read of another client's write. And a reply that has been made can no longer become an error. |
| A leader that does not serve a key refuses it | A split tag would be refused for good, and a restored depot's keys until it has caught up. |
| A cell that is catching up leads only if no other can, like one with a full disk | It mends the second and third rows, and saves the hop. The fleet's reports must say so. |
| A forwarded job says that it is a cluster client's, and the home waits for a carbon or one notice, as a leader does | Only a takeover gathers those, and none follows the death of a home that does not lead. The leader could turn to the home that knows nothing. |
| The same, but the home waits for sync, or until every home has notice | Chosen. The leader's floors lead it to a write that sync has brought, and any home refuses one that it has only had notice of. |

**Fix.** `Order::Led` marks the request. Its answer goes in a line of its own, so it holds up no other client, lease or carbon, and leaves when `Executor::awaited_for_leader` allows.
No timer lets it go: a leader that cannot wait says `UNCERTAIN` or `BEHIND`. A home answers alone once all others but the leader are dark, since a leader that is catching up confirms nothing.

On real cells no reply went back in 3 kills with a split tag, 4 after a restore and 4 on an empty disk.

**What it costs.** Such a write takes a round trip between homes, and hurries sync. If a home dies while the leader catches up, the last one holds its answers for 4 s, until the dead one is dark.
The restored leader's 36 clients got about 45 `UNCERTAIN` and up to 460 `BEHIND` for each kill, where they had got 17 and up to 8. That `BEHIND` is for keys whose last write only the dead home has.

**A second hole.** A new leader forgot within a second what a takeover had reported as missing in a range that it does not hold. A home there refuses only what it has had notice of itself, and not what lies in a carbon.
With that carbon's merge held up, a counter that had been answered as 1 read nil. The leader now keeps all that is missing in what it leads. While any of it lies elsewhere, its renewals ask the homes what they have,
and what one has becomes a debt of the router.

**Tests.** `forwarding_leaders::` in `sessions` covers writes, transactions, scripts, a read of another client's write, a home that reaches only the leader, and that carbon.
