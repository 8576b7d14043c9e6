# tcore-6: a move drops the keys that were read ahead of a ship that has gone dark

Found by testing the core.

**How it showed.** A client at a home read ten keys ahead of a ship's backlog. The ship went dark, and the slot moved. The session was closed, a new one read nil, and its `DEL` missed keys that the cell had shown.

**Cause.** A leaver handed over only its replica. Fetched keys are merged 16 s after their source has gone, and by then it took no frames for the range, so it threw them away.

**Fix.** A leaver merges the range's fetched keys, 256 at a time, before it states what the homes must have. It does so even while the ship is linked, since that may go dark before the new homes have fetched them.

Waiting for the backlog instead would have held a move up for hours.

**Test.** `backlogs::a_move_hands_over_the_keys_that_were_read_ahead_of_a_ship_that_has_gone_dark` in the `sessions` tests, also with a restart, and with a ship that goes dark after the move.

**Cost.** Each such key takes some kilobytes at every replica until the backlog has passed, so a move can now cause shortcuts-3.
With 20,000 fetched keys, on a busy machine, moving both homes took 3 to 12 s in five runs, and the four depots peaked at 190 to 310 MB, where the old homes had had about 120.

## On a full or failed disk

Such a disk cannot merge, so at first its fetched keys were still dropped. The new test also showed that, with no move, the other replicas never got the keys of a ship that had gone.

**Fix.** The cell sends each such key whole to a home, which merges it and answers once that is on its disk (`ahead/src/fetches/gifts.rs`). A leaver waits for those answers. Waiting for room instead would
not have kept the other homes from answering without the keys meanwhile.

**Test.** `backlogs::a_full_disk_hands_over_the_keys_that_were_read_ahead_in_a_move_or_when_their_ship_has_gone`.

The first version sent all of a key's receipts, and a counter with 30,000 tokens had too many, so its cell never left (usync-4). Only those that the home lacks go now.
`backlogs::a_full_disk_hands_over_a_counter_that_has_more_receipts_than_a_message_holds` shows it. If even those pass 1 MiB, a leaver waits for room or for the backlog.

It also sent whole keys back to the home that they had come from, after a full ship's gap of 20 s, and reads waited behind them (usync-7). A key that the home has confirmed now counts as given, and any other goes
without the payloads that the home has. `ahead::a_full_ship_gives_its_home_nothing_back_that_it_has_fetched_there` in `links` shows it.

**Cost.** Two new notes on the fetch lane. A link gives about 500 keys a second. A disk that fails just as it saves a fetched key gives none until its restart, since that key may hold writes that a crash would take.
