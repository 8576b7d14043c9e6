# returns-1: an element is lost if its leader is retired while the client's cell is dark

**Fixed for a drain, and open for a lost disk.** A model tester reproduced it on real cells.

**How it showed.** A ship's `BLPOP` takes an element, and the ship goes dark before the answer. The key's leader is drained and retired, with no `FORCE`, and both commands give `OK`.
When the ship is back, no client has the element and no queue has it.

**Cause.** The [pledge](../returning-popped-elements.md) was a note on the leader's disk alone, and only the dark ship can say whether a client got the element. A drain moved no notes.

**Fix.** A drained cell that no longer serves a key sends its pledges there to an *heir*, and deletes them once that has saved them. The heir is another home from the time of the pop, since the ship calls those.

The return's token does not make two holders harmless, as was first thought: each cell has tokens of its own. So the old leader settles nothing that it has sent, and sends it to no other cell unless the heir is retired.

| other option | why not |
| --- | --- |
| `RETIRE` refuses a cell with pledges | Any ship that goes dark within half a second of a pop would hold up the retirement for days. |
| A copy of each pledge at a second home | Both would have to agree which returns it, also after either has lost its disk. That is a decision for each pop, beside the pop's own. |

**Still open.**

- The leader loses its disk, or is retired with `FORCE` or within a second of its drain's end, before the client's cell has been asked.
- The leader has restarted, or the pop was never confirmed, and it then ceases to be a home. Other leaders note their takes only for a home, so nobody can say that the element has no second winner. It is then not returned.
- A drained leader that crashes between an heir's save and its own deletion sends the pledge again. If the key has one copy and its home has changed just then, two cells can return the element.

**Tests.** In `sessions`, `one_winner::returns::an_element_goes_back_though_its_leader_is_drained_…`. The two after it are expected to fail.
