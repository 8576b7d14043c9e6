# deciding-11: a stress of queues counts jobs as lost

**How it showed.** With depots being killed, about one confirmed job in a thousand was neither given to a consumer nor left in its list.

**Cause.** Those consumers use plain `BRPOP`. One whose connection closes is uncertain, and its element goes with the answer, as in Redis. Of 25 such jobs, 23 had a closed `BRPOP` of their own within 4 s.
With that pop under a token, and repeated until it was answered, the same kills lost none of 14,097. `BLMOVE` and groups keep such a job to be claimed.

Two runs of moves and clean restarts lost 13 and 15 of about 50,000. They shared six processors with three other clusters and a compiler, and cells said that their disks had not saved writes in time. Those losses were not traced one by one.

They were probably [cclients-3](found-cclients-3-a-leaders-pause-loses-popped-jobs.md), since a crowded leader falls silent as a paused one does. That is not shown: two later runs before its fix lost none of 104,229.

**Open.** A pop that has run still loses its element with no death or cut in three cases. Only the first has been run.

- The leader is held up for over about 2.5 s. The asking cell answers within 2.9 s, and the link ends after about 4 s. A fix would lift both cells' deadlines for such a pop.
- The leader loses its lease while another home is down, which then cannot say that it has made no rival.
- The next leader pops without having several such pops, and gives fewer elements than those took. All have a rival, so none is answered.

**Test.** `one_winner::doubts::a_waiting_pop_gets_what_its_leader_took_before_a_long_pause` in `sessions`, which is expected to fail.
