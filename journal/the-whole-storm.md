# The whole storm

The blackout had never been run at its real size with its real load. This is how `cellmesh storm` came to be built as it is, and what
its rehearsals found. The results are in `docs/performance/scale.md`.

## One command on every host

The drill sends all load from one process, and keeps every write in one oracle. That ends at some 20,000 requests a second.

| option | verdict |
| --- | --- |
| The drill, with `cellmesh bench` beside it on each machine, as for 0.2.0 | The floor leaves out the peak's writes, nobody checks them across the blackout, and it takes a page of scripts. |
| An agent on each host that runs what one drill tells it | One more server to secure, and the oracle is still in one place. |
| Every host sends its writes to every oracle that needs them | The stock tag alone has 13,000 a second, and all hosts need them. |
| The same program on every host, meeting at fixed points (chosen) | Only figures cross the network. |

The price is that one oracle must hear of all writes to a key. So a region's six cells share a host, each writer at the core has keys of its own, and the core
does not increment the regions' counters. The stock tag is checked by sums instead, and its hot counter for staleness too.

The 2 billion keys are only read, and a value follows from its name. So they need no oracle, and a second run can use them again.

## What the rehearsals found, in order

All ran on virtual machines of 8 processors, with 10 core and 60 field cells and 375,000 requests a second, unless a row says otherwise. Each is one run.

| what showed | cause | what was done |
| --- | --- | --- |
| While 132 small copies moved, the core took a quarter of its load, and refused 26,000 requests. | A home held its writers for any lagging link. One move in the calm was enough. | `slowing-writers.md`. The same moves then had a p99 of 0.8 s and no refusal. |
| From 50 s after a return, up to 10,000 reads a second were refused, most of them of the stock counters. | Probably homes that waited for each other's fetches after a move. A repeat in which nothing moved in mid-merge did not show it. | Mended in reading ahead, and the balancer now leaves merging slots alone. |
| With 280 cells, 500,000 refusals in steady load. | The balancer never rested. | `balancing-merges.md` |
| With 280 cells, five core cells to a machine and 90% of the processors busy, 417 moves at once made the core refuse about half of its requests, for as long as the load lasted. Linked field cells then refused reads of the stock tag. | Not found. The profile is flat: waiting requests that are tried again 13%, goals 9%, the mesh 8%. | **Nothing.** |
| Field hosts with 12 cells on 4 processors fell minutes behind their schedule. | The cells, the relay and the checks need more. | Give them 8. |

A core cell has a cost that does not depend on its load. Among 280 cells it seems to be about one processor: five cells took 92% of 8 processors for
14,000 requests a second, where one cell among 70 takes 29,000 with some to spare. Each has links to most other core cells, and each link reads all of history.
No single function has over a tenth, which is why nothing was tuned.

Going straight to the homes gained less than was hoped. It halves the calm p99 among 5 or 10 cells, but each client then has a connection to every cell and sends
one request at a time on it, which undoes what forwarding batches. Among 20 cells its p99 was the worse one, and the most that a cell took rose by a tenth.

## Mistakes of the tool

- The audit first reported copies with too few keys. The balancer was moving the shelves, which the audit's own reads had made hot, and had split some. The audit
  now waits until nothing moves, and demands exactly three copies over the homes of all of a shelf's slots. On the same disks it then found all 30 million keys.
- It took a closed connection for a wrong answer after the outage, where the manual allows it. Clients now reconnect there, as new sessions. The final checks reconnect too.
- The first run of the final program stopped in its blackout, because a split by the storm crossed one by the balancer. The storm now tries again. There was no time to build
  that, so the run was repeated with the moves left to the balancer.

## The run on the final code failed

The machines for 40 separate core cells could not be had, so the 280 cells ran on 30, with 800 million keys and 250,000 requests a second. Calm and darkness went well. From 50 s after the
return, refusals climbed to a third of all requests and stayed there. It looks like the rehearsal with 417 moves, but no burst of moves set it off.

The balancer kept some 40 slots moving all the while, and was the first suspect. After the run had been given up, it was switched off, and in 100 s nothing improved. Some backlogs on
2 Mbit/s were as large after three more minutes as before. Two guesses, neither tested:

- Reads that wait for a backlog hold up their connections, and are tried again at a cost. That takes the processors that would have shortened the backlog.
- The stock tag's 240 writers and the fetches for its 100 counters leave nothing of a thin link for the backlog. The load is scaled to a link's cap by its own cell's share only.

A run with a third of the load, few keys and no long backlog ended and passed. Its refusals also rose from 50 s after the return, to 1,800 a second, and stopped when the backlogs ended. So the
trouble begins even then, and a long backlog gives it no end. The next step is that light run with one long backlog, to tell the two guesses apart. The storm should also report each merge as it ends, since the times of the cells that
did finish were lost with the run.
