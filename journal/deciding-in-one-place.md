# Deciding in one place

With every link up, depots that sent `SET NX` at one instant had more than one winner in four races of five. A fault may still give two, since every cell stays writable. But none should with no fault.
The options were weighed on paper.

| option | why not |
| --- | --- |
| Ask the leader by name, as a question | Questions skip the fences and needs that keep a session's writes in order, and tokens could not follow. |
| The usual server passes the command on | Two hops for most cells, and a write's lease would have to span two clocks. |
| Make the leader every route's server | A home would forward all its reads. |
| **A detour in the router** | Chosen. A request over several ranges already goes to another replica than its route's, with all that it needs. |

The leader goes by the lease that cluster clients' leaders have, so a move hands over only once the old one has stopped. That lease waits 4 s before it goes on without most homes, which is longer than a request may
wait. So a deciding command waits half of its time for the lease, and then runs without one.

## Left open

- A home that asks owes the answer until its replica has it. Its other requests on that range pass the router meanwhile.
- A request that the receiver does not lead is sent back at once, and may go to and fro until the two maps agree.
