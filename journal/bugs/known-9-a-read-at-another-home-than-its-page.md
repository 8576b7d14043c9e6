# known-9: a consumer kept a lost write that it had read at another home than its page

**Fixed. Found by** a model, in the project's own docs and journal.

**Showed as:** a ship gets a page of `MESH CHANGES` from one home, whose link then stalls or ends. The consumer's read goes to the other home, and shows a write that only that has.
That home goes back to a snapshot which nothing gives away, before the consumer's next call. The consumer kept the lost value.

**Cause.** The cursor [asks only the replica that gave the page](tokens-F7-no-rescan-after-an-unnoticed-snapshot.md) whether it has restarted.

**Fix.** The next call already [asks the forwarding cell](found-finder-4-a-consumer-that-changed-cells.md) whether it has forgotten what it showed. That question now also covers whether any of the page's ranges
has left its replica since (`changes/memory.rs`). If so the page comes again. The cursor has no new field.

Turns are noted by range. With one count for the whole cell, any move in the cluster would repeat every consumer's page. A transaction's detour is not counted as a turn, or a consumer that reads in transactions would never get on.
That case was tried, and ends right without it.

**Cost.** A page comes again after a move or a failover of its keys. At a new home that has forgotten that page's removals, this means a rescan: under about 40 moves, splits and restarts, nine consumers got 20 to 51 pages with one
in four runs, against 0 and 24 before. The first call after a change of cell takes one more round trip.

**Tests.** `changes::a_consumer_gives_up_a_lost_write_that_…` and `changes::a_page_does_not_come_again_for_a_turn_…` in `sessions`.
