# sent-1: a neighbour's removals have no names

**This is open in part.** `MESH SENT` gives 0 where 1 is due. It is never 1 early.

**A fetched key.** A key that is read ahead from a neighbour comes with its live versions and its sender's knowledge. Any write in that knowledge may have removed from it, so it is unsent until all of that is homed, or the backlog brings the key.
Going by the versions alone would be early: the sender may have added a member that a home has, and then removed it. The answer to a fetch would have to carry the dots of the key's unsent removals, and the overlay's notes keep them.

**Very many removals.** Ship A removes 40,000 members of one set in the dark, and then meets B. A's journal has dropped their names, so its frames say only that some were removed. B said 0 for every key of the range, with `complete` false,
until a home had them. B now asks for the keys in A's list of unsent removals, and gets 32 KiB of them each 1.5 s. What is left:

- B's other keys give 0 between the frame and the answer, for about 3 s, and for good if the link ends in between. Frames would have to carry the keys themselves.
- The answer is saved with B's next batch. After a crash before that, B must ask again.
- A courier file has no such answer.

A mark for the whole key in A's journal would need no question. But it would send all of a huge set, where a floor has the two cells compare digests.

**Tests.** `sent::a_key_that_was_fetched_from_a_neighbour_is_sent_before_that_neighbours_later_writes` in `sessions` is expected to fail. `sent::a_neighbours_many_removals_from_one_key_leave_the_others_sent` has the part that is mended.
