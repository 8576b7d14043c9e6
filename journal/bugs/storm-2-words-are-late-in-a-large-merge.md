# storm-2: words are late in a large merge

**This is open. Found by** the storm of [280 cells on one machine](../280-cells-on-one-machine.md).

**Cause.** Doubts that left a link became lost words, which nothing could end, and the work of words and fetches grew with the lateness. [Both are mended](../newest-doubt-wins.md).

**Still open.** Lateness adds up along a way. On a machine with 28 runnable threads for each processor it still passed 38 s, and reads waited. The changes made for that have yet to be shown in a storm.

**Test.** The links' `storm::` shows the first cause. Only the storm itself shows the rest, and it needs 32 cores for 12 minutes.

**Since then** the storm has ended with no collapse on a machine that ran nothing else. The row stays for a machine that is overloaded before the return, where the cause is not traced.
