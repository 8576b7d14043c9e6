# Stock that cannot be issued twice

## Problem

Two dark ships each issued 80 of 100 blankets. A bounded counter (Balegas and others, 2015) divides the rights among replicas. It
assumes that each share has one writer that never forgets. Here the core's share has three homes that change, and disks are restored.

## What is stored

| option | verdict |
| --- | --- |
| The paper's matrix, one record for each cell | A restored disk forks its record, and the maximum of two forks hides the overdraft. One record for each run grows with restarts. |
| A number for each purse, all in one unit (chosen) | Forks add up, rounds fold the runs and drop empty purses, and a frame cannot bring a take without what paid for it. |

Resetting a purse when it reaches zero would free its space sooner. It was dropped on paper: two forks that each take everything
would both reset, and show no overdraft.

## The core's share

| option | verdict |
| --- | --- |
| One issuing home, replaced through the map | A take must reach a majority before its reply, or the successor issues it again. The contract says that a take within the share waits for no link. |
| A purse for each home, by name | A home that leaves cannot hand its purse over: it has no index of stock keys, and a ship's gift may arrive days later. |
| Seats that the map passes from leaver to joiner | Clean, but it changes the stored map. |
| A purse for each listing, and the oldest home inherits ended ones (chosen) | Nothing is stored for it. The price is that a dead home's part is out of use until it returns or is removed. |

There is one heir because the oldest home changes only when its listing ends. That is not quite enough. A move away and back lists a
cut-off home anew while it goes on issuing under its old map. So the heir first hears from every home, joining ones too, under a map that
has the change. Spreading each `STOCK.ADD` over the homes was weighed: one dead home would then always lock a third, not sometimes all.

`STOCK.RECLAIM` only marks a purse as the core's. Moving the amount would double it when two depots reclaim at once.

## Restored disks

Serving needs one replica's word. Issuing needs that of every replica that may have the cell's last takes: all homes, and its
neighbours. For a home the field cells are such replicas too, but waiting for them would freeze the core's stock for as long as any
ship is dark. The surviving homes cannot tell "it crashed" from "it was cut off with a ship, issued, and crashed", so this is the third case in
the manual. Field cells are waited for only when there is no other home.

### The third overdraft, removed

That reasoning had one false step. Only the lost home's purse is in doubt, and only until each field cell has been heard once. A test on
real cells showed the fault: a home issues 60 of 100 while only a ship hears it, loses its disk, and the heir issues 50 more. A plain
`RETIRE` of a home that was cut off and still issuing did the same.

| option | verdict |
| --- | --- |
| A home passes no take to a field cell before another home has it | Frames go by range and vector, so it would hold back all of that home's writes from ships whenever it is cut off. |
| Void the old purse's takes that arrive after it was inherited | The total stays above zero by hiding goods that were issued twice, and a late gift would create stock. |
| The heir asks every field cell, and remembers the answers | Ships link to one home, seldom the heir. Each restart or move of the heir would ask again, and with 240 ships one is always dark. |
| A cut-off home stops issuing | It would let `RETIRE` pass the purse on, but a take within the share must wait for no link. |
| The map lists each lost home with the cells that it awaits (chosen) | Each is heard once, through any home or neighbour. The list costs nothing while no disk is lost. |

A restored home begins a new *term*, so it has a new purse and goes on with new stock. Listing it anew was tried first, and
seed 43 of the model showed why not: a cell that is listed anew must be vouched for, and this may be the last home that could vouch. A retired home awaits itself, so only
`STOCK.RECLAIM` or its return frees its purse. The price is real: with a ship dark for three days, a wiped depot's stock is `SHORT` for
three days unless an operator reclaims it. The error says so.

All older estates are held back too, since the lost home may have been their heir. The map is stored by position with no room for a field,
so the list went into a third variant of what was a `bool`.

The model no longer spares a home whose takes only field cells have, and makes that case on purpose. The fault suite now checks for a
total below zero after lost disks and retirements too.

Two ways remain, each of which brings back writes that were given up: restoring a backup that holds takes which no other cell ever got,
after the cell has issued that stock again, and admitting again a retired cell that alone had a restored ship's takes.

## Asking

Forwarding reaches only homes, and stock may be at another ship. So an errand walks the replicas on the control lane, which no backlog
delays. It collects offers on the way out and hands stock over on the way back. Handing over on the way out saves nothing, and a take that
fails would leave the core's stock on a ship. The grant itself travels as an ordinary write, and is read ahead of a backlog.

### A `SHORT` with stock in reach

One test got a `SHORT` in 2 of 4 full runs, and was changed on a guess. Run 600 times, 24 at once on 8 cores, with each step of an errand
logged, it failed 27 times in the same way. The ship had links to two homes. One had been renewed after a cut, and the other was dead
and not yet timed out. The errand went into that one, and nothing tried the other before the 2 s were over. So the guess about the link was right, but the
fault was the product's.

Sending the errand on every link would move up to twice the stock, and a timer of its own would repeat what links already measure. Now an
errand's link reports a stall as it does for forwarded requests, and the cell that sent it on takes the next way. That holds at every hop, so
a depot also passes over a ship that has just gone dark.

Reading the trace showed a second race. A take that failed was answered `SHORT` without asking anyone if stock arrived for another client
before the cell looked at what it lacked. It is now tried again.

## The model

`crates/core/mesh/tests/mesh/stock.rs` runs real meshes, replicas and commands on a made-up network: 500 steps of takes, gifts, errands,
crashes, cuts, moves, splits, restores and new disks for each seed. After each step no purse may be below zero at any of the seven
cells. At the end one cell must be able to take exactly what is left. 250 seeds pass.

With every home as heir, it fails at seed 4. With no wait after a restore it passed 60 seeds, because a restored cell seldom had stock
to issue twice. Each restore now comes between two takes of the whole share, and that fault shows at seed 5.

## What load found

Pipelined takes were refused: writes to one key in a row run as a streak, by a path that did not know its cell. Asking took 100 ms on
loopback, because a relay hurried its links before the grant had come; it now does so once it has the grant, and asking takes 12 ms.
A take within the share costs 1.2 times the processor time of a `DECRBY` at a ship and 1.4 times at a home (200,000 pipelined, on a
loaded machine).
