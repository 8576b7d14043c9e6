# When every voter has lost its disk

## Problem

Voters on empty disks formed the first map again, waited 3 s for field cells, and then answered "no such key" for the
rest. That was wrong even when a dark ship or a sixth core cell had the key. A test that wipes three voters while their
field cell is cut off shows it. The root is that a cluster's first start and its total loss look the same from inside.

## Telling a first start

| option | verdict |
| --- | --- |
| Always wait for every cell | Safe, but 240 field cells are never all in reach, so no cluster would ever form. |
| Always wait for an operator | Safe, but `provision` and `serve` would no longer be enough to start. |
| Write "has run" beside `data/` | Works, but the contract says that a cell stores only under `data/`. |
| `provision` puts a ticket in `data/` | An empty disk mounted there hides it, and a link named `data` can no longer be made. |
| `provision` puts a ticket beside `data/`, which the cell deletes (chosen) | The cell stores nothing outside, and folders of 0.1.0, which have none, count as having run. |

The options were weighed on paper. What is left is voters that all start from unused copies of their folders, which is
a first start in every way that a program can see. Even they wait 3 s for a cell with a map.

Without tickets, voters still form by themselves once every cell in their settings has dialed in empty. Otherwise a test
bed that is wiped between runs would hang. The price is a cell that was added later, is unknown to those settings, and is
dark just then.

## Getting the map back

Forming from the first map and letting the data trickle in was the old design, and it cannot work: after a move or a
`HOLD`, the first map does not say who has what. The last true map is on every field cell, but a core cell took none
from them, since they get stolen. The same gap let a stolen cell give its neighbours a forged map, and so get their data.

One signature closes both. Core cells derive an Ed25519 key from the secret that they already share for courier files,
so no folder of 0.1.0 needs a new file. A field cell pins the public key that comes with its first map from a core cell.

| alternative | why not |
| --- | --- |
| Sign with each core cell's certificate | about 450 bytes more with each map, and X.509 inside the state machine |
| An HMAC | a neighbour that can check it can also make it |
| Neighbours pass on no maps | a truck that reaches only its ship would never hear of a retirement |

A seal adds 99 bytes to each diff for a field cell. A field cell with an empty disk now takes its first map only from a
core cell; it could not have joined through a neighbour anyway.

With the true map, total loss is the ordinary case of a slot that has lost all its homes, and the special "witness" rule
went away. To keep the automatic refill, holders may now vouch when no home can, but only all of them together.

A field cell that joins later used to declare its own holds. `provision` now writes an HMAC of them under the same secret.

## Retired cells

Seeds 62359 and 100187 restored a core cell to a map in which its only source of news was retired. A dark field cell can
get there with no restore at all. So a cell that reaches no voter now hears retired core cells out. That lets a stolen,
retired core cell feed such a cell a map, but a stolen core cell already meant a new cluster. The first version pushed
the next hearing back at each refused link, so a peer that kept dialing was never heard; 6 of 600 seeds showed it.

The same test on real processes hung for another reason, which the simulator's stand-in for Raft hides. When one of two
voters is retired, its links end before the joint consensus that removes it, and that needs its vote. A retired voter
now counts as lost, so the other founds the group again.

## A second disk while the first is taken in

`every_disk_can_be_replaced_in_turn` failed once in CI with "no majority". Run 50 at a time on a busy machine, it failed
57 times in 600. Logging each round of greetings showed why. A cell on a new disk had found a majority and was waiting up
to 8 s for it to elect a leader. Then the next disk was wiped. That cell was the one that had to found the group again,
and it sat out its wait first, just as long as the change that the test had asked for.

The log also explained why a replaced disk took 5 s where the leader's lease is 3. The waiting cell had joined the
group, but the same loop starts its Raft, so every message to it waited 2 s for nothing.

| option | verdict |
| --- | --- |
| a longer limit for changes | hides it, and an operator waits longer for every true refusal |
| one round of attempts, not 8 s of them | still up to 4 s, on paper |
| end the wait at any news of a disk or a group (chosen) | 0 failures in 600, run beside the 57 |

## A restored only voter that retired its peer again

One test failed in 2 of 6 full runs, and seldom alone. It restores the only voter to a map in which the other core cell is retired. Pausing the mesh for
0.1 to 0.7 s as each link came up showed two causes with one symptom.

1. Raft's lane does not wait for the mesh. The other cell's first Raft message told the voter that its disk was old. By its old map it was the only voter, so it
   founded a new group at once, whose versions beat the later map that was still in its queue. The other cell was then retired for good. This showed in 1 of 6 paused
   runs. Each Raft message now names its sender's map version, and no cell founds a group unasked while another has told of a later map.
2. That left 7 failures in 168 paused runs, with both cells in order and the key nowhere. The other cell had said that it was caught up, but its route still
   led to the first home, until two rounds of asking had passed. So it forwarded the test's write, to the disk that was then replaced. A cell that begins to
   serve now takes its requests itself at once, if it has all that its clients were shown. After that, 120 of 120 paused runs passed.

The first guess, the pause between two hearings of a retired cell, had nothing to do with it.
