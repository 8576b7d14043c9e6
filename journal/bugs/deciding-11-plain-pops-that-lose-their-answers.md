# deciding-11: a stress of queues counts jobs as lost

**How it showed.** With depots being killed, about one confirmed job in a thousand was neither given to a consumer nor left in its list.

**Cause.** Those consumers use plain `BRPOP`. One whose connection closes is uncertain, and its element goes with the answer, as in Redis. Of 25 such jobs, 23 had a closed `BRPOP` of their own within 4 s.
With that pop under a token, and repeated until it was answered, the same kills lost none of 14,097. `BLMOVE` and groups keep such a job to be claimed.

Two runs of moves and clean restarts lost 13 and 15 of about 50,000. They shared six processors with three other clusters and a compiler, and cells said that their disks had not saved writes in time. Those losses were not traced one by one.
