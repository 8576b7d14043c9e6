# found/moves-2: a large key is sent to one home for ever

**Found by** a model tester, on real cells. Seeds 1577001389 and 1512000092 of 0584d748 are the same.

**How it showed.** A ship's link broke while half of a large hash was staged, and the ship then removed most members. A third home never merged
the key, though hundreds of MiB crossed its links.

**Cause.** The sender replayed the key's first pieces from history, left history, and swept on top of those pieces. Its journal had lost the removals,
so the chunk had to be compared. A receiver can search only what it has merged, and rejected it. It then kept its staged pieces from the sender, but
the sender chose history again, and so staged the same ones.

**Fix.** A span whose comparison was rejected is swept from a fresh snapshot, on top of what the peer has merged. See [the rule for the whole
kind](../no-try-is-repeated-for-ever.md).

**Guessed wrong.** At first a second sweep of that span built on the first, which was still staged. The simulator's check of repairs showed that in 3 of 300 seeds with streams.
The first direct test passed without the fix. With a large share, each rejected part is small enough for history to carry to its end.

**Test.** `whole_keys::a_key_merges_though_its_sender_leaves_history_for_a_comparison` in `links`.
