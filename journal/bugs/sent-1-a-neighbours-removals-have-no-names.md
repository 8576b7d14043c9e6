# sent-1: a neighbour's removals have no names

**Mended on links.** `MESH SENT` gave 0 where 1 was due. It was never 1 early for this.

**A fetched key, which is fixed.** A key that is read ahead from a neighbour comes with its live versions and its sender's knowledge. Any write in that knowledge may have removed from it, so it was unsent until all of that was homed.
Going by the versions alone would be early: the sender may have added a member that a home has, and then removed it. So the answer now bounds the key's changes: its versions, its unsent removals, and what the sender knows to be homed.

- The last part spares the receiver any claim about homes. It waits until it has itself heard of all three, so the backlog cannot then bring a removal that takes the tick away.
- Once they are homed, the sender's whole knowledge counts as homed at that one key. That is saved like any other such word, and so outlives a crash and the key's merge.
  Keeping the bound in the overlay's note would have lost the tick at that merge, whose removals have no names.
- The bound itself is only in memory, for 2,048 keys. Without it a key waits as before.

**Very many removals.** Ship A removes 40,000 members of one set in the dark, and then meets B. A's journal has dropped their names, so its frames say only that some were removed. B said 0 for every key of the range, with `complete` false,
until a home had them. B now asks for the keys in A's list of unsent removals, and gets 32 KiB of them each 1.5 s.

That left B's other keys at 0 between the frame and the answer, for about 3 s, and for good if the link ended in between. So from protocol 9 on each such frame to a neighbour carries the keys in its span.
B's list goes by them from before the merge until after it, under its own lock, so no look comes between the two. They count only for writes that have merged, since a neighbour may be stolen.

| not chosen | why |
| --- | --- |
| A message ahead of the frame, taken at once | The list would have to keep names for writes that it lacks, and a thief could fill it with those for good. |
| Go by what the merge has changed here | It is early if the neighbour added a member that a home has, and then removed it. |

It costs each such frame a vector and its span's names, which are 512 KiB at most in all. What is left:

- The names are saved with B's next batch. After a crash before that, B must ask again. Marked: `sent::they_keep_them_through_a_crash_just_after_the_removals`.
- A courier file has no names.
- A key that a neighbour has fetched and merged by itself comes as a removal by all the writes that its sender knew. It gives 0 until those are homed. This is read from the code, and not shown.

A mark for the whole key in A's journal would need no question. But it would send all of a huge set, where a floor has the two cells compare digests.

**Tests.** In `sessions`, `sent::a_fetched_key_is_unsent_until_a_home_has_its_removals_too` and the test before it have the fetched key. `sent::a_neighbours_many_removals_from_one_key_leave_the_others_sent` and `sent::the_other_keys_keep_their_ticks_while_such_removals_arrive` have the rest.
