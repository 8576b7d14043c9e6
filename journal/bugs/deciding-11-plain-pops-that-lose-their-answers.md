# deciding-11: a stress of queues counts jobs as lost

**How it showed.** With depots being killed, about one confirmed job in a thousand was neither given to a consumer nor left in its list.

**Cause.** Those consumers use plain `BRPOP`. One whose connection closes is uncertain, and its element goes with the answer, as in Redis. Of 25 such jobs, 23 had a closed `BRPOP` of their own within 4 s.
With that pop under a token, and repeated until it was answered, the same kills lost none of 14,097. `BLMOVE` and groups keep such a job to be claimed.

Two runs of moves and clean restarts lost 13 and 15 of about 50,000. They shared six processors with three other clusters and a compiler, and cells said that their disks had not saved writes in time. Those losses were not traced one by one.

They were probably [cclients-3](found-cclients-3-a-leaders-pause-loses-popped-jobs.md), since a crowded leader falls silent as a paused one does. That is not shown: two later runs before its fix lost none of 104,229.

**More causes.** A pop that had run also lost its element with no death or cut: if its leader was held up for over about 2.5 s, if that lost its lease while another home was down, or if the next leader gave fewer elements than such pops had taken.

**Fix.** The leader [returns](../returning-popped-elements.md) what no client was given.

**What is left.** The pledge is on the leader's disk alone. So an element whose answer was lost waits for that cell, and is lost in these cases:

- That disk is lost, or the cell is retired or stays away for a token's life.
- The pop was not confirmed, and its leader has ceased to be a home before it could ask the others. They note no takes for such a cell.
- The pop was not confirmed, and another home has lost its disk, deleted the whole key in a decision, or taken 16,384 elements of that hash slot without having it. It may then have had a winner.

Pops that do not wait still get `UNCERTAIN`, which is true. So does a pop before an upgrade from 0.7 is finished, or it hangs up.

**Tests.** `one_winner::returns` and `one_winner::doubts::what_a_leader_took_before_a_long_pause_…` in `sessions`.
