# storm-2: words are late in a large merge

**This is open. Found by** the storm of [280 cells on one machine](../280-cells-on-one-machine.md).

**Cause.** On a full machine, the words that tell a cell how fresh it is come over 38 s late, and reads wait. Waiting and lateness make more words. [Cheap words](../cheap-words.md) has the logs' evidence, and the next steps.

**Test.** Only that storm shows it, and it needs 32 cores for 12 minutes.
