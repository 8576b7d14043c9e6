# seeds-6: fresh seeds that fail on 0.6.0

**Traced.** See also [the consumers](feed-1-a-first-page-that-was-given-up.md) and [the `STRICT` read](seeds-6a-a-list-that-is-passed-on-lacks-marks.md). The `ZSCORE` came from a frame that only the simulator made. Of 20,000 fresh seeds on bb0acb64, 22 failed. Half were from 312,000,000 on, a tenth each from
912,000,000 and 1,512,000,000, and the rest from 1,312,000,000 and 4,312,000,000.

| what the check says | seeds |
| --- | --- |
| A home is still joining a range 60 s after the faults have ended. | 1512000092, 1512000377, 312002784, 912000531, 312003571, 312003720, 312005256, 312006203, 312006655, 912001341, 912001701, [traced](seeds-6-moves-that-never-end.md) |
| A consumer of `MESH CHANGES` ends with another value than the store has. | 1312000598, 1512000693, 1312001569, 1312001628, 1312002311, 1312002760, 1312002849 |
| A read lacks a write that its bound calls for. In 312002531 it was `STRICT`. | 312002531 |
| A group's pending entries are not those that the writes call for. | 1512000689, [traced](seeds-6-the-wrong-list-and-the-wrong-group.md) |
| A list has other elements than the writes call for. | 1512001184, [traced](seeds-6-the-wrong-list-and-the-wrong-group.md) |
| `wrong answer: ZSCORE {b}key3 m0 at core-3 gives nil, not one of ["56` | 312007276 |

A link that had found no range reserved for a fill never looked again. Mending that ends the first kind in seeds 615 and 923, but in only 3 of those 11. These totals are from before that.

The consumer's failure in 1312000598 needs no step with a fault:

    seed 1312000598 cores 1 fields 3 copies 1 keys 7 members 2: burst 353 55 40; wait 13; wait 1089; remove 503 33 53; wait 7; wait 17

**Test.** `the_seeds_of_a_wrong_consumer_and_an_old_read_pass` in `seeds`.

Before these, 1,000 seeds ran on 26640722: 200 each from 211, 911, 1,211, 1,511 and 4,211 million. Only 1211000086 failed. The check of stock had not sent a refused reclaim again, and now does.
