# shortcuts-2: after a ship is lost in mid-merge, a cell never reads ahead again

Found by the list of known bugs.

**How it showed.** A depot read 6,000 keys ahead of a ship that was then lost. Behind every later backlog its reads got `BEHIND`.

**Cause.** Those keys were merged one by one, and each left two stretches of knowledge that only the lost backlog could join up. They counted against the room for fetches for good.

**Fix.** Only the stretches count that were added since the cell last had no backlog in reach.

**Test.** `ahead::a_cell_reads_ahead_again_after_the_source_of_many_fetched_keys_was_lost`.

**Cost.** The stretches of each lost backlog still take memory, and add up: see [shortcuts-3](shortcuts-3-stranded-keys-overrun-memory.md).
