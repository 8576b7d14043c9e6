# leaders-1: a write that a leader forwards is answered with one copy

**This is open.** A cluster client's replies go back until a dead depot returns. The writes then merge, unless its disk is lost. 0.7.0 has it too.

**Found by** a record of cluster clients under faults. Two connections got the same reply to `INCR` from a leader that had just restarted, so that leader had not run both itself.

**How it showed.** Each client increments its own counter, and a home that does not lead is killed.

| the leader | kills after which replies went back | on 0.7.0 |
| --- | --- | --- |
| is no home of one part of a split tag | 1 of 3, at all 12 counters, as from 2,057 to 2,055. That was the home that it forwarded to. | the same |
| was restored from a backup, and is catching up | 4 of 4, at 6 or 7 of 36 counters | not run |
| has started on an empty disk within the last second or so | 1 of 17, at 17 of 36 | 3 of 3 |
| has restarted on its own disk, and so catches up at once | 0 of 7 | 0 of 3 |

The first takes one fault, and the balancer may split a tag by itself. For the second, the other two homes were 80 ms apart.

**Cause.** A hash slot has one leader, which forwards the keys that it does not serve. `Session::hold_replies` holds a reply only for the leader's own writes.
The home that runs a forwarded request answers as it does for the ordinary port, once its own disk has the write. When it dies, the leader closes the connections that saw that, but a cluster client's session is all its connections.

A home that has cluster clients of its own sends carbons of all its writes. No reply here waits for those, but they probably explain why the third row has become rare.

**What would mend it.** Nothing was built.

| option | verdict |
| --- | --- |
| The leader holds the reply, and asks the homes as `WAIT` does | It does not cover a read of another client's write. And a reply that has been made can no longer become an error. |
| A leader that does not serve a key refuses it | A split tag would be refused for good, and a restored depot's keys until it has caught up. |
| A cell that is catching up leads only if no other can, like one with a full disk | It mends the second and third rows, and saves the hop. The fleet's reports must say so. |
| A forwarded job says that it is a cluster client's, and the home holds its answer by `Executor::awaited_for` | It mends all rows, for reads too. It needs a new form on the link, and a leader that holds no copy must refuse what the other homes have only in carbons or notices. |

**Tests.** `forwarding_leaders::` in `sessions`, which are expected to fail.
