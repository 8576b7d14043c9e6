# Threads that wait beside idle processors

## The question for many machines

At the full size four threads of each depot waited for a processor, while a quarter of its machine idled. Is that the cell's doing or the kernel's, and does it cost clients anything?
One machine cannot say, since its depots share their processors. Ten depots with 8 processors each, at a quarter of the peak, are the least that has a depot's real load and threads.

## Method

`cellmesh storm --scale 0.25 --keys 100000000 --memory 1GiB --steps calm` ran three times on `16b5d13c`, on 15 virtual machines of 8 processors. It took 25 processor hours. A time limit stopped each run in or before its final check, so these runs check only their reads, and none of those was wrong.
In the third, `perf` recorded every switch, wake-up and migration at the ten depots for a second. Replaying those gives each processor's queue at every moment. Tracing itself adds some load.

## Result

These are threads of the whole host that waited for a processor, on average.

| why it waited | the median depot | the range | of which command threads |
| --- | --- | --- | --- |
| all eight processors were busy | 2.2 | 1.0 to 6.9 | 0.2 |
| it stood behind another thread, while a processor was free | 1.1 | 1.0 to 1.3 | 0.4 |
| its idle processor had yet to wake | 0.3 | 0.3 to 0.6 | 0.02 |
| free processors | 2.1 | 1.1 to 2.7 | |

**So the journal's guess explains a third.** The kernel does leave about one thread queued beside a free processor, and that share does not grow with the load. All eight processors idled about equally, so it does not pack threads onto some of them.

**The rest is the cell's own bursts.** A mean of a quarter idle hides moments in which dozens of threads are runnable. At depots with many cold reads, about 40 reader threads ran for 0.2 to 0.6 s a second and waited for 1.5 to 2.1 s, more than all other threads together.
Depots with few cold reads and a sound host waited 0.2 s in all. So the cure is fewer reader threads, and less work.

**The hosts set the tail.** In the first run, at least two depots lost a fifth and a third of their time, and 0.3 to 1.5% of all requests were refused. Depots that lost none used 2.3 to 2.5 processors, where the mean was 3.5.

## Not done

- Pinning the command threads. It would gain at most 0.4 of a waiting thread, and a pinned one cannot leave a processor that its host withholds.
- Changing the kernel's settings, which are the operator's.
