# storm-2: words are late in a large merge

**This is open. Found by** the storm of [280 cells on one machine](../280-cells-on-one-machine.md).

**Cause.** Doubts that left a link became lost words, which nothing could end, and the work of words and fetches grew with the lateness. [Both are mended](../newest-doubt-wins.md).

**Still open.** The homes of a tag that every ship writes fall behind once it moves, and being behind makes more work. [The runs at full size](../the-storm-at-full-size.md) have the profiles and the next steps.

**Test.** The links' `storm::` shows the first cause. Only the storm itself shows the rest: on 32 cores, with 280 cells and `--rate 75000 --hot 20000`.
