# whole-1: a very large key is shut while its pieces merge

**This is open.** **Found** from outside, on real cells.

**How it showed.** A set of 600,000 members had arrived whole. For the 2.4 to 14 s that its [staged pieces](../whole-keys.md) took to merge, reads and writes of that key waited, and got `BEHIND` after the usual wait.
On a disk that took no writes they got `MISCONF` until it did. No answer was wrong, and other keys went on.

**Cause.** The store has one state of a key, and a merge changes it in place. The wait is for the cell's own disk, and never for a link.
A member takes about 3 µs on one thread, two fifths of it in packing the cache's pages.

| option | fault |
| --- | --- |
| Merge each piece when a command first needs it. | `SCARD`, a rank or a deadline needs all of them. |
| Build the new state under other row keys, and switch. | Every row key would need a generation, and a change of one member of a million would copy them all. |
| Run commands on a snapshot from before the merge, and merge each write into the real key as a concurrent one. | This would work for all but a deletion of the key. Reading ahead lays fetched keys over the replica by its knowledge, which would then be ahead of what commands see, so it must learn of the snapshot too. Not built. |

**Test.** `whole_keys::known_bug_a_key_is_shut_for_as_long_as_its_pieces_take_to_merge` in `sync` is expected to fail.
