# faults-5: the fault suite on a crowded machine

**Fixed for `overload`, narrowed for `removal`, and open for late replies and requests that time out.** The two runs of `make faults` were repeated beside compilers and other clusters, at a load of 100 to 300 on 32 processors. One of 13 passed. None showed an old value, a lost write or a move that did not end.
The last three had the fix of [faults-4](faults-4-a-returning-ship-refuses-held-keys.md), and two of those also its failed attempt. Two more runs were stopped by hand.

| seed | ran for | what broke |
| --- | --- | --- |
| 1 | 336 s | The disk was too slow for a held write, and a reply took 4.2 s. |
| 1 | 118 s | Reads of held keys were refused. It fits faults-4. |
| 1 | 361 s | A busy ship refused a held write. Three requests were refused 3 s after a home's death. |
| 1 | 746 s | Reads were refused 39 s into `removal`. It fits faults-4. |
| 1 | 152 s | `MovesRefuseNothing`: requests timed out for 5 s, while two depots logged that they were slow. |
| 1 | 610 s | Reads were refused 50 s into `removal`. |
| 2 | 947 s | Nothing. |
| 2 | 648 s | Reads were refused 4 s after a return, which fits faults-4. Two writes got `OVERLOAD` beside a slow home. |
| 2 | 555 s | Reads were refused 27 s into `removal`, which fits faults-4. **An increment counted twice.** The run had one resend with no token, after a reply took over 3 s, and that fits it. |
| 2 | 990 s | A flood got `BEHIND`. |
| 1 | 737 s | Reads were refused 50 s into `removal`, and 13 replies were late. |
| 2 | 940 s | 31 requests failed beside a slow home, and one reply was late. |
| 2 | 647 s | Reads were refused 52 s into `removal`. |

## `removal`

The suite allows a refusal from a backlog's 55th second, so a read may begin to wait at 52.4 s. Writes are due after 54 s, but reads waited from the 49th.

| cause | fix |
| --- | --- |
| A new home is told of a whole minute's writes, and that word's dates were joined over 2.5 s. It passed them on to cells that lacked only the last writes. | Words between core cells keep their dates, up to 8,192 dots. |
| A timeline of over 2,048 stretches had steps of 2 s, and each cell on the way rounded down again. The suite's has 3,500, with few writers each. | Its size is counted in dots, which is what a word walks. A small one has steps of 0.25 s. |

A trace of the simulated case showed the first, which the earlier guess had missed. The second was not seen in a trace of its own. The margin of 6 s is as it was, and no date is rounded up.

**Tests.** `squalls::a_drained_depots_backlog_refuses_no_default_read_in_its_first_55_seconds` in `backlogs`, which failed with only the second fix, and `the_schedule_of_a_small_cluster_…` in `timeline.rs`.

**Cost.** Not measured. A small cluster's timeline has up to 216 steps where it had 27 to 108, and a new link's first word between depots is up to five times as large.

**A third cause.** Of four `removal` rounds since, one refused six reads of one tag that had waited from 51.7 s on. A ship that turns to a new home tells it of a whole minute's writes too, and that word still had its dates joined over 2.5 s.
`dates::a_ships_first_word_to_a_new_home_makes_no_write_due_with_older_ones` in `links` shows it. A ship's first word for a span now keeps its dates, up to 2,048 dots. The round itself was not traced, so this only fits it.

**What is left.** In 20 simulated drains with round trips of 40 and 240 ms, the first read waited after 53 to 54 s, or none did. So a client that waits for under 2 s can still be refused just before the 55th second, and a read whose pipeline has used up its time as soon as its key is due.
A large cluster keeps the wide steps and joined dates. Two ways further were weighed and not built:

- Dating a cell's own writes at 58 s does nothing for writes that a hub has passed on, and those fall due first in a drain.
- A margin of under 5 s would hold for any wait. But the suite itself allows a returning link 5 s, and two links that each trail by 2 s would use it up. That would trade a refusal for an old value.

## `overload`

See [faults-7](faults-7-a-forwarded-flood-is-not-refused-in-time.md).

## Late replies

In one `removal` round a reply took over 3 s. The suite's stock client sent its increment again, and that counted twice, as in [sessions-14](sessions-14-a-late-reply-is-sent-again.md), which names the test.
A connection gives up after 2.85 s, as many do in that round, so a delay of 0.15 s is enough.

With a log of such waits, one round had none over 2.93 s. Another had 20, of which three were over 3 s, and the longest 3.03 s. Few alarms rang late in it.
So the time goes before a connection's clock starts, after its reply is made, or in the suite's own process. Which of those was not traced.

**Narrowed.** A later trace showed [alarms that rang up to 1.6 s late](faults-10-a-strict-read-is-refused-late.md), and that is fixed. On processors that two clusters share, a turn still comes 0.1 to 0.5 s after its alarm, since the thread itself
waits for a processor. Three rounds there had over 30 replies after 3 s. Only a wider margin would cover those.

**Tried again: go-redis' margin for every unnamed client.** The marked test then passes, and 24 others of the 884 in `sessions` fail. Some only expect a refusal at 2.6 s. But the first write after a restart, a write behind one that was
given up, a far leader's first client and a script that waits for its job all get `BEHIND` where they are served today. Giving that margin only to pipelines with an increment would still refuse the first two.
Giving it only once a write has left would spare those, and leave the bug for a write that starts late. Neither was built.

## Requests that time out

They fit [moves-3](moves-3-a-depot-stalls-while-slots-arrive.md) and [overload-3](overload-3-late-refusals.md), and are not traced. They have no test, since none has repeated.
In the one later case, a pipeline at a depot that was taking over its slot needed 2.45 s for its first replies, so its last two writes got `BEHIND`. Two other depots logged that they were slow, and compilers shared the cluster's five processors.

## Later runs

Each had five processors, which compilers and tests shared in the first two, on a machine with a load of 30 to 140. Only the run of one round passed.

| seed | fixes | ran for | what broke |
| --- | --- | --- | --- |
| 1 | faults-6, a part of faults-7 | 316 s | 14 requests of one session after a home's death: [faults-8](faults-8-a-pipeline-is-taken-for-a-shared-connection.md). |
| 1 | also faults-8 and `removal` | 964 s | The two writes above. |
| 2 | all | 581 s | **An increment counted twice**, after a late reply. |
| 2 | all, with the log, and only `removal` | 134 s | Nothing. |
| 2 | all, with the log | 579 s | Six reads were refused 54.3 to 55 s into `removal`. |

## Timeouts in moves, traced

**Still open.** With `--only split,move,hold,drain` every round is now judged as calm, where one in six was. That shows the refusals in the first round, on four processors that compilers shared.

| build | rate | requests answered in a round | refused |
| --- | --- | --- | --- |
| 0.7.0, release | 4,000 | 43,800 | 0, and every reply within 0.8 s |
| nearly the same code, `quick` | 4,000 | 32,100 | 12 |
| with the fixes since, `quick`, three runs | 4,000 | 27,800 to 30,500 | 61, 35 and 1 |
| the same, three rounds | 1,000 | 13,300 | 9 |

All of them filled the four processors, with 30 to 70 threads waiting for one. The lower rate did not change that, since the followers, queries, queues and takers run as fast as they are answered. A profile is flat: no function has over 4% of it.

A log of the requests that a home had held for over 0.7 s had 1,013 lines for waits at keys that lacked writes, 123 for a lease or the like, and 2 behind a fetch. Takes of stock and walks are not counted.

1. A move sends a cell's requests to another replica, which must first have what that cell's clients were shown.
2. Sync between the homes was 1 to over 2 s late, so those keys had to be fetched.
3. Such a fetch starts only after 0.5 s (`is_astray` in `ahead/src/fetches/wants.rs`), since sync mostly brings the write sooner.
4. Of twelve waits of over 2 s that were read, ten were for the suite's collections of 16,000 members and more. Their pipelines wait behind them, and a write among those gets `UNCERTAIN`.

So this is [sessions-12](sessions-12-a-move-shuts-a-range.md) on starved processors: the old home stops serving before the new one has its last writes. Why the large keys' fetches take so long was not traced.
Two changes were weighed and not built. Fetching at once while sync is known to be late gains at most 0.5 s, and adds work to a cell that is short of time. A leaving home that serves until the next is level needs a new state in the map.

One more run, of `dead-home` and `removal` on the same processors, was stopped by hand after 290 s with no verdict. Its first round showed nothing. The drain took 205 s, where a whole `removal` run once took 134 s. That was not traced.
