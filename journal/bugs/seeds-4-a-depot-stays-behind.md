# seeds-4: a simulated depot stays behind

**The simulator's check was wrong, and the cells were right.** **Found by** `cellmesh-sim seeds 18000 --from 8000000` on 0.5.1, whose only failure was seed 8017203.

**How it showed.** The replicas of one range still knew different things 60 s after the faults had ended. One depot lacked up to five writes of one run.

**Cause.** The seed draws batches and credit of 1 byte, delays of up to 150 ms and a horizon of 2.3 s. All replicas had the same values and every saved write
from 42 s on. The missing writes were the keeper's, in a round that closed at 55 s, and they had spread by 88 s. The promised minute is for values, and begins when
writes stop. The check asked for equal knowledge while the cells themselves were still writing. The same frames then spoiled a spell that was taken for idle.

The first guess was wcore-2's fix, which had changed where frames end. That was wrong: with a horizon of 10 days the seed is level at 27 s.

**Options.**

| check at 60 s | fault |
| --- | --- |
| values alone | A write that one replica lacks and that changes no value would pass for another minute, in every seed. |
| no rounds during the ending | Folds beside a merge are where the deep bugs have been. |
| as before, but if a round has taken a step since the healing, writes made since then get 60 s more | **Chosen.** Values, saved writes, the map and what each cell serves are still judged at 60 s. So is the knowledge of every write that any cell had at the healing. |

`caught_up` gets those 60 s too, since a link does not tell whose writes it is behind on.

A spell that begins with the replicas apart no longer counts as idle, if a round or the map has taken a step since the spell before. The first form of this lacked
that condition, and a second reading found that it let a link stay behind for six minutes with no cause.

**Test.** The shrunk script is in `seeds/shrunk.txt`.

**The 60 s are taken back.** Without them that seed, its shrunk script in 16 timings, the other kept cases and the first 200 seeds all pass now. Why was not traced.
It was one seed in 18,000, and no run of that size was made. So if a fresh seed fails here, look first whether the missing writes are a late round's.
