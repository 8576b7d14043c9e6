# returns-1: an element is lost if its leader is retired while the client's cell is dark

**Fixed for a drain, a move and a restart, and open for a lost disk.** A model tester reproduced it on real cells.

**How it showed.** A ship's `BLPOP` takes an element, and the ship goes dark before the answer. The key's leader is drained and retired, with no `FORCE`, and both commands give `OK`.
When the ship is back, no client has the element and no queue has it.

**Cause.** The [pledge](../returning-popped-elements.md) was a note on the leader's disk alone, and only the dark ship can say whether a client got the element. A drain moved no notes.

**Fix.** A drained cell that no longer serves a key sends its pledges there to an *heir*, and deletes them once that has saved them. The heir is another home from the time of the pop, since the ship calls those.

The return's token does not make two holders harmless, as was first thought: each cell has tokens of its own. So the old leader settles nothing that it has sent, and sends it to no other cell unless the heir is retired.

| other option | why not |
| --- | --- |
| `RETIRE` refuses a cell with pledges | Any ship that goes dark within half a second of a pop would hold up the retirement for days. |
| A copy of each pledge at a second home | Both would have to agree which returns it, also after either has lost its disk. That is a decision for each pop, beside the pop's own. |

**A leader that leaves.** Other leaders note their takes only for a home. So a leader that had restarted, or whose pop was never confirmed, could not say after a move that its element had no second winner. And a drain could end just before the pledges left.
Both were races with the handover, which now waits for them (`Pledges::bind_to`):

| pledge | what the handover waits for |
| --- | --- |
| confirmed | its end, or its note's saying so. That is saved after 1 to 1.5 s, so no usual pop pays for it |
| of an earlier run | the other cells' takes, which are now asked for before the client's cell answers |
| never confirmed | its return |
| any, at first only at a drained cell and [now at each](open-operator-3-a-drain-loses-a-lost-pops-jobs.md) | its heir. The note names that first, so a restart sends it to no second one |

A move waits for a dark ship only if two leaders were unsure of one element, and the other's client is there. It then only keeps the old home's copy for longer.

The first try only saved and asked after 1.5 s, with no wait. A leader that was replaced while it was down then left its range sooner than that after its start.
With the wait, two leaders that left together waited for each other for good, since a home that does not serve gave no answer. One that is leaving now answers as one that has left.

**Still open.**

- The leader loses its disk, or is retired with no finished drain, before the client's cell has been asked.
- The leader was not sure of the pop, and another home has lost its disk with its takes. The element may have a second winner, and is not returned.
- A pop of several elements, of which a rival has taken some, keeps the rest only in memory once it has left the range. They are lost if that leader restarts again or is retired while the client's cell is still dark.

The first needs each element on a second disk until its claim is settled. As a receipt it would stay at every holder for a token's life, and as a copy it is the second option above. Neither was built.

**Tests.** In `sessions`, those of `one_winner::returns` on a leader that is drained, replaced or restarted. `an_element_goes_back_though_its_leader_loses_its_disk` is expected to fail.
