# returns-1: an element is lost if its leader is retired while the client's cell is dark

**Open.** A model tester reproduced it on real cells.

**How it shows.** A ship's `BLPOP` takes an element, and the ship goes dark before the answer. The key's leader is drained and retired, with no `FORCE`, and both commands give `OK`.
When the ship is back, no client has the element and no queue has it.

**Cause.** The [pledge](../returning-popped-elements.md) is a note on the leader's disk alone, and only the dark ship can say whether a client got the element.
A drain moves no notes, and `MESH RETIRE` counts only unsent writes. A move alone loses nothing, since the old leader still returns the element.

| option, none built | what it needs |
| --- | --- |
| A draining cell hands its pledges to the new leader | A message, and a rule for a pledge that both then have. The return's token already makes a second return harmless. |
| `RETIRE` refuses a cell with pledges | Their count in the fleet's reports. Any ship that goes dark within half a second of a pop then holds up the retirement. |

**Test.** In `sessions`, `one_winner::returns::an_element_goes_back_though_its_leader_is_drained_and_retired_while_its_ship_is_dark` is expected to fail.
