# Retiring on proof

**Problem.** `RETIRE` slept for 3.5 s, read the fleet's gossip, and took silence for consent. Each way in which news can be late or withdrawn lost writes.

| option | why not |
| --- | --- |
| More facts in the gossip | No fact covers what a cell wrote after it was last heard. |
| Release or drain the cell, and retire it once no range lists it | A link that breaks halfway leaves a ship without its holds in the dark, after a command that failed. A drain needs spare depots, and copies everything first. |
| Ask the cell and its homes once | Other depots forward writes to a depot until the moment that it is shut out. Those would be confirmed and lost. |
| **Ask twice, the second time while the cell stands down** | Chosen. The map changes once or not at all. |

The first round costs nothing, and refuses a cell that is behind. A change of nothing then fetches the voters' map, so that no cell stands down without a majority, and an old map cannot pass a listed cell as empty.
`RetireAmong` names the homes whose word was used, so two cells cannot be retired on each other's word. At first a cell that stood down gave no such word, and two retirements at once then blocked each other for 8 s.

**Costs.**

- A dark cell that a range lists needs `FORCE`.
- A cell that stood down and then hears nothing refuses its held keys for up to 23 s. It cannot tell a cut from its retirement. That is as long as its caller may still say `OK`. A `RETIRE` that got `UNCERTAIN` and takes effect later has no proof for the writes after that. Its disk is listed in `lost_disks`.
- A stolen neighbour can make a cell stand down, but only in ranges that both hold.
- Cells of 0.6 know no calls, so there is no proof before the upgrade is finished.

The testimonies of `fleet/sole.rs` stay. Cells of 0.6 go by them, they word a refusal, and they say when a retired disk is back with all its writes.
