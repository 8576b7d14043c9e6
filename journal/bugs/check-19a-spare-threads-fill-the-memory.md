# check-19a: spare threads took a depot past its memory

**Fixed. Found by** [the check of the promises](check-19-the-check-of-0.6.0.md), once, and traced in a second run on a crowded machine:

    tests/promises/check.py --trials none --seed 1004 --copies 2 --gap 0.3 --faults upgrade,move,split

**How it showed.** Depots with 256 MiB and under 1 MB of data grew steadily, one to 520 MiB. One had 179 threads, of which 149 stood by for commands.

**Cause.** When a turn is long, a watcher hands its loop to another thread (`server/src/workers/relief.rs`). It started one whenever no spare was listening, and looked again every 3 ms.
A new or woken thread can wait far longer for a processor, so one long turn started many. They were then called in turn, so each filled a heap and none ended.

**Wrong guesses.** The restarts and moves were blamed, and then the cache. They only made turns long.

**Fix.** No thread is started while a spare stands by or is on its way. So a loop has about as many as it has had long turns at once, which are at most nine.

| one run each, at a load average of over 100 on 32 processors | most threads of a cell | largest peak |
| --- | --- | --- |
| before, stopped after about four minutes | 179 | 520 MiB |
| after, a whole round of 179 s | 49 | 243 MiB |

The first was a release build, and the second a `quick` one. That round kept P51, and still had 57 refusals with no excuse while its processors were 99% busy.

**Cost.** A long turn just after another may be relieved 3 ms later.

**Test.** `relief::tests::no_thread_is_started_while_a_spare_one_waits_for_a_processor` in `server`.
