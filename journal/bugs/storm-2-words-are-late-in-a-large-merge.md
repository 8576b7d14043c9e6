# storm-2: words are late in a large merge

**This is open. Found by** the storm of [280 cells on one machine](../280-cells-on-one-machine.md).

**Cause.** Doubts that left a link became lost words, which nothing could end, and the work of words and fetches grew with the lateness. [Both are mended](../newest-doubt-wins.md).

**Still open.** On sound machines a return at the peak no longer collapses. It has on those that lose much of their processor time. [The runs at full size](../where-the-time-goes.md) have the profiles and the next steps.

**Test.** The links' `storm::` shows the first cause. `storm::region::a_home_that_is_short_of_processor_time_…` is expected to fail: a home with time for six tasks a second has no read refused in the calm, and 1,361 in a merge of six ships.
The full collapse shows only in the storm itself: on 32 cores, with 280 cells and `--rate 75000 --hot 20000`.
