# The balancer plans on a model, and the routes must make the model true

## Which load to believe

| option | verdict |
| --- | --- |
| What each cell measured | It lags each move, so the balancer must wait or it oscillates. A client that uses one cell makes that cell the busiest, and moving its slots away only turns local reads into forwarded ones. |
| Samples of key positions from all cells, shared evenly among each slot's *intended* homes (chosen) | Independent of borders and of who served. A move counts once it is planned, so one step can cut a hot tag into thirty pieces and place them all. |

Each of the 1,024 cache shards keeps a count and its last position under the lock that the command holds anyway. That is
a stratified sample with no shared counter.

## The model was right, and the cluster was not

On 40 core cells with half the load on one tag, the balancer made its step and fell silent. The cells' own counters said:

| how a cell picks the home to forward to | busiest over mean, calm | after the step |
| --- | --- | --- |
| the best one that is linked already | 1.76 | 1.8 |
| wait up to 300 ms for the preferred one's link | 1.06 | 1.47 |
| also wait that long for it to be current (chosen) | 1.07 | 1.17 |

A route keeps its home. At first the voters won, because every core cell has a link to them. Then the root of each tree
won, because it has the latest writes first. Core cells take turns among the homes by their number, rather than by a
hash, since 37 hashed choices among three homes are off by a quarter. The price is up to 300 ms for a request that
arrives as its range's homes change.

## Disks of different sizes

It evened out bytes and knew only whether a disk was full already. So it filled a small disk to the brim, and then left it there. Each report now has the store's size and the free space.
Their sum is the cell's room, which other files on the disk lessen. No move takes a cell beyond 70% of it, and one beyond 85% gives slots away. The gap keeps slots from going back and forth.

Sharing bytes in proportion to room was not built: load follows bytes, so a large disk would make a hot cell, and the two duties would undo each other.

## Tags and MULTI

Never splitting a tag needs no record of `MULTI`, and was the first plan. It leaves one busy tag on three cells, at seven
times the mean in the case above. A record for each tag would grow the map without bound. The map keeps one for each Redis
hash slot, 16,384 at most, so it may spare a tag that only shares a hash slot with one that ran `MULTI`.

## Feeding on itself

The simulator showed moves that went on for minutes after the last request. Collection passes and the checker's reads
counted as load. Passes and `SCAN` no longer count, and merges never did, since a reconnect storm would otherwise start
moves at the worst time.

## Joining cold slots

Each hot tag left its pieces behind: 20 of them in turn cut ten cells' 40 slots into over 120, and at 64 for each cell the balancer could no longer cool anything. Now a cold
piece takes its larger neighbour's homes and joins it, in one step. Moving one copy at a time, as other moves do, never ended: a piece followed a neighbour that was itself following
another. The map's ranges keep their borders, since rounds and claims name them.

## Not in a storm

When 60 of 280 cells had returned to a machine with no processor to spare, the balancer had 56 slots moving, to cool a cell at 289% of the mean. Every change of the map is work for
all cells, and each new home is one more link that lags. It now waits while much of a tier is merging. The share is there so that a few ships which are always behind cannot stop it for good.
A cell that is being filled counts as merging, so this also bounds its own moves.
