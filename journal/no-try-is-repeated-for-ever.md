# No try is repeated for ever

found/moves-1 and found/moves-2 were one kind: a transfer failed, was tried again in the same way, and nobody noticed.

**The rule.** The sender has one *plain* way, which uses no shortcut that can be rejected: no history, no staged pieces, no patches and no old snapshot.
A span goes that way after its second rejection, or when the peer lacks what counted as sent (`send/setbacks.rs` and `send/watch.rs` in `sync`).

- **It is all at the sender,** and uses only `Ask` and `Want`. So it needs no new message, and works towards a cell of 0.6.0.
- **The first rejection changes nothing.** A third of all seeds have one, mostly for a span that the peer has just stopped. A sweep there would tear transactions for no gain.
  Frames that were already under way fail with the first, and do not count.
- **The peer is asked before a stall is repaired.** A large key may take minutes to merge, and is unconfirmed meanwhile. A timer alone would send it again.
- **A stall is judged by a fixed goal,** not by whether the peer's knowledge has risen. Its own writes raise that all the time.
- **A missing voucher is left alone.** No way of sending would find it.
- **The simulator fails on any repair.** None of its faults should cause one, and a repair would hide the bug that did.

**Cost.** A link with traffic compares two knowledges twice in 10 s. An idle one sets no timer. A receiver whose log stands still leaves its staged pieces out of its answer, so a
large key that it is merging just then may cross again.

**Not covered.** A link whose backlog never ends takes no goal, so a stall beside it waits for that end.

**Tests** in `links`: `patches::a_frame_whose_patches_come_out_wrong_every_time_crosses_without_them` and
`whole_keys::pieces_that_vanish_unknown_to_the_link_are_sent_again_and_that_is_counted`.
