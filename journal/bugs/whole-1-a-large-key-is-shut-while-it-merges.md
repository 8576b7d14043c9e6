# whole-1: a very large key is shut while its pieces merge

**This is open.** **Found** from outside, on real cells.

**How it showed.** A set of 600,000 members had arrived whole. For the 2.4 to 14 s that its [staged pieces](../whole-keys.md) took to merge, reads and writes of that key waited, and got `BEHIND` after the usual wait.
On a disk that took no writes they got `MISCONF` until it did. No answer was wrong, and other keys went on.

**Cause.** The store has one state of a key, and a merge changes it in place. The wait is for the cell's own disk, and never for a link.
A set's member takes about 3 µs. A ranked list's takes about 10 in a cell of 256 MiB, whose epochs are so short that each member also rewrites its bucket's count.

**Narrowed.** A piece's members are [read in one pass](../data-beyond-memory.md#large-keys), and a start no longer waits for the merge.

| option | fault |
| --- | --- |
| Merge each piece when a command first needs it. | `SCARD`, a rank or a deadline needs all of them. |
| Build the new state under other row keys, and switch. | Every row key would need a generation, and a change of one member of a million would copy them all. |
| Run commands on a snapshot from before the merge, and merge each write into the real key as a concurrent one. | This would work for all but a deletion of the key. Reading ahead lays fetched keys over the replica by its knowledge, which would then be ahead of what commands see, so it must learn of the snapshot too. Not built: see below. |
| Write the changed rows to sorted files, and take them in with the knowledge, as a fill does. | Nothing shows early, so no other part need know. But the index's counts, the journals' marks and the writes made meanwhile would all have to be worked out for those files. Not built. |
| Forward the key's requests to another home meanwhile. | Homes in a chain merge one after the other, so one is always open, and [floors](../floors-for-keys.md) keep sessions right. But a cell steers only ranges that it does not hold, and a dark ship gains nothing. Not built, and the least work. |

**What a snapshot needs.** Most parts judge a key by the least of its knowledge. That stays as it was if each staged piece is cut before the unit name 255, and those ends are merged last.
Three things do not go by it. A keyspace event or a bell would come with each piece, its reader would get the old value, and nothing would tell it again.
`MESH CHANGES` would move its cursor past the pieces in the same way. And tokens, decisions and first deadlines ask for the most of the knowledge, and count on being refused.

**Test.** `whole_keys::known_bug_a_key_is_shut_for_as_long_as_its_pieces_take_to_merge` in `sync` is expected to fail.
