# The storm at full size

## What one machine cannot answer

On 32 cores, 280 cells are short of processors at a twentieth of the peak, and they share one disk. Six depots take their real share of the peak, but each has five peers and not 39. So two questions need more machines.

1. With processors and a disk of its own, does a depot serve 37,500 requests a second among many peers, and at what cost? A quarter of the size is the least that shows it: 16 machines of 8 processors.
2. Do sixty cells return to 40 such depots, at 1.5 million requests a second, with no collapse and no wrong answer? That takes 61 such machines.

We went there although one machine still collapsed at a twentieth of the peak, since its processors were full even in the calm, which hid whether the design was at fault. It was.

## A quarter

Commit `6627f168`, with 60 million keys and `--long 120s`. Ten depots served 380,000 requests a second on 2.6 processors each, or 88 µs a request. Nothing collapsed, and no checked read was wrong.
We gave the machines back too early, so the final check did not end.

| what showed | cause | what was done |
| --- | --- | --- |
| 700,000 refusals in 15 s, with idle processors | One store stalled, probably, and its cell did not count as slow | A stalled store counts as lag. Compactions run side by side |
| Heavy merges took 132 to 176 s for a floor of about 32 s | Their host lost up to 47% of its time, and the homes kept a coder that the receivers could not keep up with | The coder is dropped while a receiver is behind |

## The full size

[The manual](../docs/performance/scale.md#the-full-size) describes the machines. Storing 2 billion keys took 15 minutes, and these runs used those disks in turn.

| requests a second, and the hot counter's | commit | calm | dark, while every held tag moves |
| --- | --- | --- | --- |
| 1,500,000 and 20,000 | `344a164f` | 30 to 35% refused, core p99 4,700 | up to 69% refused |
| 750,000 and 20,000 | `2ab68793` | none refused, p99 230 to 940 | up to 88% refused |
| 375,000 and 5,000 | `34dffeb3` | none refused, p99 130 to 290 | up to 34% refused |

The refusals did not pass while the load lasted, so we stopped all three runs before the return, and **their final checks did not run**. A run of only the calm at the full peak did end, and passed its checks of 21 million reads and 9 million copies of keys.

A last run had the third row's load and commit, and `--no-moves`. It refused nothing in the dark, and 6,400 of 23 million requests in the merge's first minute, with a core cell's failure. Then refusals rose to about half, and at worst 73%.
We stopped it 21 minutes into the merge, so its final check did not run either.

| backlog | cells | merge time |
| --- | --- | --- |
| light, 50 Mbit/s | 18 | 1.3 to 3.7 s |
| heavy, 14 Mbit/s, with a floor of about 32 s | 24 | 16 took 30 to 40 s, and four 95 to 351 s. Four made no progress for a minute, and were given up |
| long, 2 Mbit/s, with a floor of about 600 s | 18 | 14 took 553 to 1,211 s, and four had not ended |

Storing ran at 5.5 million keys a second for six minutes, and then every depot stalled behind its one thread for compaction.

At the full peak, thirty depots had processors to spare. The ten homes of `{stock}` had none, and every pipeline touches one of them. Each sends 24 ships all that the other 239 write, and coalesces and encodes that anew for each link.

We expected half the peak to hold. Its calm did. Once `{stock}` moved, the thread for words ran flat out on all 40 depots, and reads waited for late words: a turn took longer than a tick.
Bounding the dating of writes took a turn from 690 to 75 ms in a benchmark of that shape. Joining and leaving homes also stopped hanging all on the first. At a quarter of the peak, words were then 8% of the core's time, and not 27%.
Those two changes and the lower load were not timed apart.

That run collapsed too, if less deeply. A home of `{stock}` then used 6.4 processors:

| part | share |
| --- | --- |
| syncing with its ships and the other homes | 42% |
| commands, mostly reads that wait for a backlog and are tried again | 19% |
| words and fetches | 16% |
| compaction | 12% |

No function had over 5% by itself. The largest are those that compare, join and pack vectors. Up to 59 of such a home's links were behind at once.

**Our guess, not tested.** Ships that change homes are swept, a sweep leaves knowledge in many stretches, and each stretch costs a vector of all writers at every step, which puts more links behind.
A home's knowledge was 7 to 14 kB in the first calm and 55 to 98 kB in the collapses. But restarts between the runs had also taken its actors from 280 to 1,150, so part of that is age.

**Moves are not the only trigger.** With none, the same homes collapsed in the same way a minute after the return, when reads begin to wait. That build lacked some later fixes of dating.
By then the disks had 1,700 actors, so each run began from a worse state than the last. No fresh cluster was tried below the full peak.

The runs took about 710 processor hours. Stopping one in the dark cost seven minutes, since its backlogs had to merge before the next.

## After the loops were broken

Two loops turned out to feed the collapse: sweeps that spread over all links, and words that grew dearer with lateness. With both mended, one machine is held back by what a fleet does not share: 280 logs wait for one disk, and 32 processors are full.
So only separate machines can say whether the ten homes of `{stock}` now get through its move and the return, and whether the final check passes at this size. Their work depends on all 240 ships and on their share of the core's load, so no smaller cluster shows it.
The first run stores a tenth of the keys and has backlogs of two minutes, since neither touches those homes. 
They do at half the peak, where 88% had been refused: [the manual](../docs/performance/scale.md#the-full-size) has the figures. The fixes were not timed apart at this size, and that build lacked [the one for busy homes](trouble-that-spread-over-a-shared-tag.md).

The full peak still fails, and in the calm already. The core then used only 90 of its 320 processors, and requests on the dark ships' tags were slow only later than the others. So that trouble may begin elsewhere than at `{stock}`.
Seven depots called themselves slow, a few seconds each, and hosts withheld up to 38% of some. We took no profile of the calm, so the cause is not known. In the moves, the busiest homes of `{stock}` used five processors, 44% of that on syncing.
Each pipeline touches many homes and is answered in order, so a few slow ones hold up every client.

These two runs took 228 processor hours. Over half of that was waste: the machines stood idle for 17 minutes before we gave them back. Too little was then left to store 2 billion keys.

## One machine got worse

At a hundredth of the peak, 280 cells on 32 cores refused 42 requests on `c4af8b9b`, and their heavy merges took 23 to 31 s. On `6972498a` they refused 51,000, and took 79 to 97 s. Each is one run on a quiet machine.
On `34dffeb3`, in a run that we stopped 80 s into the merge, they refused 4,900, and took up to 36 s. So the cause is probably later than that. Ships said that their disk was late, which points at `cec2c22f` and `53e35628`:
those narrowed when commits are spaced on a crowded disk. That guess has little for it. In the calm, the dark cells, the linked ones and the core were all a third dearer in the bad run, and later runs of unchanged code varied as much. In a merge, over half of the 280 logs wait in the kernel for their one disk, which takes 850 to 970 MB/s.
A machine that is a little slower thus tips the run over. With [fewer words](words-under-strain.md) and [fewer zeros](log-lanes-and-direct-writes.md), and both commits kept, the run refused 395, and heavy merges took 17 to 32 s.

## Next

1. Profile the calm at the full peak, and read `SLOWLOG GET … WITHWAITS` there. Half the peak shows the same spells of a few seconds.
2. Have the balancer take other slots off the homes of a tag that all ships hold.
3. Coalesce and encode such a tag's window once for all links.
4. Run 2 billion keys and the ten-minute backlogs again.

## The one run at half of the peak that passed

Release 0.7.0 did not repeat it: its return collapsed.

40 core cells had a machine each, and 240 field cells shared 20. The machines are virtual AMD EPYCs with 8 processors, about 2 ms apart. The load and the virtual network take one to two of those,
and their hosts withheld up to 38%. The build was of `e4fa2f55`, with frame pointers and 16 code units.

    cellmesh storm --keys 20000000 --rate 750000 --long 120s --steps calm,storm …

That is half of the peak with the whole hot counter, a hundredth of the keys, and long backlogs of a fifth of their size. In the dark, 71 tags were split and 440 copies moved. A core cell froze and was killed in the merge.
**The run passed its checks** of 107 million reads and 33 million copies of keys. It refused 172,742 of 168 million requests, where the aim is 1 in 10,000. Three quarters of those came in ten seconds of the calm, for a cause that is not known.

| when | processors of the core | core p50 | core p99 | linked field p99 |
| --- | --- | --- | --- | --- |
| calm | 78 to 87 | 48 | 2,470 | 15 |
| 60 cells dark, while the copies move | 85 to 109 | 17 | 1,020 | 99 |
| the merge's first periods, with the failure | up to 119 | 32 | 870 | 55 |
| the rest of it | 90 to 94 | 17 | 960 | 21 |

| backlog | floor | merge time | cells within 1.1 × floor + 5 s |
| --- | --- | --- | --- |
| heavy, 14 Mbit/s | 34 s | 30 to 46 s | 23 of 24 |
| light, 50 Mbit/s | under 0.1 s | 2.1 to 3.3 s | all 18 |
| long, 2 Mbit/s | 128 s | 144 to 154 s | 3 of 18 |

At the full peak of 1.5 million requests a second, with 200 million keys, 16 to 47% were refused in each period of the calm, and 16 to 48% in the dark. Linked field cells then refused requests that they may not.
No read was wrong, but that run was stopped in the moves, so its final check did not run.

## 280 cells on one machine, before 0.7.0

This is one run of commit `6972498a` on 32 cores, which the load shared. All 51 hosts were loopback addresses.

    cellmesh storm --keys 1000000 --rate 15000 --hot 2000 --held 10000 --heavy 10s --long 70s \
      --threads 1 --memory 512MiB --field-memory 192MiB --steps calm,storm …

| when | cores that the cells used | core p99 |
| --- | --- | --- |
| calm | 14, where the aim is 6 | 46 |
| 60 cells dark, while 440 copies move | 17 or more | 600 |
| the first minute of the merge, with a core cell's failure | 28 to 29 | 4,500 |
| the rest of it | 21 to 29 | 2,860 |

Nothing was lost, doubled or stale, in 4 million reads and 6.3 million copies of keys. But **the run failed**: ships refused 6,068 requests that they may not, such as writes that their shared disk had not saved in time. Another 45,232 of 3.4 million were refused.
That is [far worse than an earlier commit](#one-machine-got-worse).

| backlog | floor | merge time | cells within 1.1 × floor + 5 s |
| --- | --- | --- | --- |
| heavy, 14 Mbit/s | 10 s | 79 to 97 s | none of 24 |
| light, 50 Mbit/s | under 0.1 s | 3.6 to 11 s | 11 of 18 |
| long, 2 Mbit/s | 71 to 74 s | 95 to 121 s | none of 18 |

With `--rate 75000 --hot 20000`, commit `6627f168` filled the machine in the calm, and refused nothing. The moves then did not end, and refusals rose to 42%. No read was wrong, but we stopped the run there, so **its final check did not run**.
