# guards-8: a field cell takes a home past its memory on two lanes

**Found by** the list of known bugs of 0.3.0.

**How it showed.** 40 MiB of logins took a home to 1,040 MiB, and 16 MiB of stops to 1,337 MiB.

**Cause.** Any number of tiny items was decoded into large structs.

**Fix.** A forwarding message has at most 131,072 items, and messages are decoded only while the queue is short. On the notify lane a peer that passes its window, or takes no answers, loses its link.

A list inside one ask, such as a transaction's steps, decoded to about 25 times its bytes. The lists of one message now share room of seven times its size, just above the densest honest transaction
(`forward/src/lists.rs`). A cap on each list would have broken the link under a large honest one, and a message can hold many.

**Test.** `limits::a_home_takes_no_flood_of_tiny_asks`, `a_home_takes_no_ask_that_is_many_times_its_size_in_memory`, `the_densest_transaction_can_be_forwarded` and `notify::outbox::tests::a_peer_may_fill_its_window_and_no_more`.

**Cost.** None for an honest peer.

## Knowledge

**How it showed.** A home kept each of 20,000 actors that a thief made up, and passed them on to every replica. Vectors never lose an entry.

**Failed attempt.** A cap of 16,384 entries in a field cell's vector stopped the thief. It also ended for good the sync of an honest ship that had had 20,000 runs in the dark, whose frames have the same form.

**Fix.** A quota that only delays (`replica/vouchers/quota.rs`). A field cell's frame is put off if it would take one cell's entries beyond 131,072. `MESH FLEET` shows that, and `MESH LIMIT` raises it.

## Stretches

**Failed attempt.** At first an entry counted again in each stretch, so that one figure bounded actors and stretches. That [stopped honest ships](quota-1-an-honest-backlog-never-merged.md), and was undone.
So a thief could cut a range into any number of stretches that end at the same write.

**Fix.** A cell is charged for each border that its own frames make, while that is on its way or still stands (`replica/vouchers/cuts.rs`). A home's own cuts are not its frames', and a sweep closes its borders as it goes.
The quota is a quarter above what the home can fetch, so an honest ship is never asked for more.

| option | why not |
| --- | --- |
| Count what each link has ever brought | It needs a note on disk, and honest sweeps cut stretches that close again. Weighing the knowledge itself needs neither a note nor refunds. |
| One account for all of a range | A thief would stop every honest ship there. |

Actors of the form of 0.5.1 prove no cell, so they share one account. That and other cells' accounts may be filled to eight times the quota, so a neighbour that carries a thief's entries goes on syncing.
The knowledge is weighed once for each eighth of the quota that a link brings, and frames that are not merged yet are not in it. So the quota can be passed by an eighth, and by one link's credit.

**Test.** `trust::a_thief_cannot_pile_up_knowledge_at_a_home` and those after it, and the links' `stragglers::`.

**Left.** The count of cuts is in each home's memory, so a thief gets a new quota at another home and after a restart. It follows the home's memory, since a small holder's would stop honest ships sooner, so the cuts can be too many for that holder.
And entries that are added after the cuts are made can take memory once for each stretch.

**Expected to fail.** The mesh's `memories::a_thief_cuts_no_more_stretches_than_the_smallest_replica_can_bear`.
