# The mesh on a beat

**Problem.** In the calm of [280 cells on one machine](280-cells-on-one-machine.md), the mesh took 1.9 of 17 cores. Each peer's marks woke it, by way of two threads. Any news had a depot derive the whole fleet's
state and save its whole board, up to five times a second. And a write that trails by a second is news, so lag made work that made more lag.

Each figure is one profile of 8 s, of a quick build on a machine that compilers shared. The first three changes landed together, so only their own functions' shares tell them apart.

| change | by itself |
| --- | --- |
| Marks and reports of saved writes wait for the receiver's own beat. Marks, readings and reviews drift into step. | Not separable. With the next two, the mesh took 1.7 cores. |
| The mesh has a thread of its own. | A step is one wake-up, where it was three. |
| News updates only the cells that it names, and a large fleet saves news at most every 10 ms for each cell. The end of a link is still saved at once. | The roster fell from 42% of the mesh to 13% at depots. Every test of the mesh and every scenario passed with the result compared to a full derivation, as debug builds still do. |
| Among over 32 cells, the mesh rests 50 times as long as a step took, counting its wait for a processor, and up to 0.4 s. Stock and operators' changes end a rest. | See [the storms](280-cells-on-one-machine.md). Before it, a full machine had brought the mesh back up to 2.2 cores at the depots. |
| A dark cell counts its unsent bytes at most every 4 s if that is costly. | It had taken 0.75 cores at 60 ships. |

News of an unsent write can meet six rests, so `MESH RETIRE` and `MESH RECOVER` wait 2.4 s longer in such a cluster.

**Guessed wrong.** We expected the first three to cut the cost fivefold. But steps are also set off by surveys, which scan 10,000 units a second at each depot and take a fifth of the mesh, and by every version of the map.

**The rests first stalled moves.** A cell proposes a change only in a step that finds its notes on disk. After a long rest every step had news, which changed the notes again. Half of 142 slots then took over a minute to move.
We read that cause from the code. A rest now includes one step with no news, as soon as the notes are saved.

## Tried, and not kept

| option | outcome |
| --- | --- |
| Huge pages from the start, since every wake-up among 280 processes finds cold page tables | In one storm, the 120 ships with them took 24.2 ms of CPU a second and 137 MB, and the 120 without took 24.1 ms and 77 MB. |
| Publishing the fleet less often | Feeds and tokens go by it, so it would have needed a new argument for each. On paper. |
| A higher niceness for the mesh | It holds locks of the replica, and would keep clients waiting while it has no processor. On paper. |
