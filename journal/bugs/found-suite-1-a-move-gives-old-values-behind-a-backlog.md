# found/suite-1 and found/ledger-6: a move gives old values behind a backlog

**Found by** two model testers on 0.6.0: in `make faults` with two copies, and in a load of reads with one.

**How it showed.** A ship was sending its backlog, and a slot moved. For a moment, reads of either mode lacked the ship's writes, however long those had been in reach.

**Cause.** It was traced in the simulator, where a third of the runs gave an old value, nearly all within the first moves. The testers' own runs kept no record that could be traced, but they match.

1. A range that is reserved for a fill is not yet *accepted*, and the words heeded only accepted ranges. So the new home cleared its mark that the range was unexamined, and waited for no word.
   It served as soon as the fill had ended, and until its next turn of words it took "nothing heard" for "no backlog".
2. Nothing made a move wait for the words. An old home that spoke late could hand over and leave without having told of the backlog.

**Fix.** What the words were worked out without says nothing (`Watch::unopened`), so reads there wait, and `STRICT` listings are refused. A home that is being filled does not count as having spoken.
A new home asks to become active only once the homes that it syncs with have spoken (`Replica::unheard`).

Two more ways past the words turned up in the code:

- Reads and the worker each had their own test of whether the words were current, and the worker's ignored a late turn. It marked a waiting `STRICT` read as met by the old words, and the read then passed
  although the turn had found a backlog. Both now use `Watch::check_words`. This takes a starved cell, and may be what check-16 saw.
- A `STRICT` read also counted as met once its writes had gone out of reach, though they might be back before it ran. It is now judged anew. No run showed this one, and it has no test.

**Cost.** A move waits for one word: a round trip, or a second or two between busy cells. No message changed.

**Why the seeds missed it.** They read four times a second, and the hole lasted some milliseconds. The simulator also never told the words of a link's new spans, as the server does. It now does.

**What went wrong on the way.** The first guess was that the old home's goal was dropped too soon. Small batches on all links hid the bug, since the move then outlasted the word.

**Tests.** The simulator's `backlogs`, which reads at every tick. In the links' `old_values`: `a_strict_read_that_waits_for_its_cells_turn_of_words_goes_by_what_that_turn_finds`.
