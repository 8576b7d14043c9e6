# The longer life lost for keys that two cells made apart

**Found** by testing values. It came with the first fix of [data-16](data-16-the-merge-depended-on-the-keeper.md). A bounded rest is a limit of any such store.

**How it showed.** On a key that neither cell had:

| depot ‖ dark ship | after the merge | after 12 s | due |
| --- | --- | --- | --- |
| `INCR`, `EXPIRE 12` ‖ `INCRBY 10`, `EXPIRE 1000` | 11 | 10 | 11 |
| `ZINCRBY ann`, `EXPIRE 12` ‖ `ZINCRBY bo`, `PERSIST` | ann, bo | bo | ann, bo |
| `SET later EX 12` ‖ an earlier `SET earlier EX 1000` | later | earlier | later |

In the last row one session read the winner and then the value that had lost. A set lost members too, if they had expired when their cell set a new life
and the longer life had seen none of them.

**Cause.** A life kept such data only if both held a write in common, so that the keeper could delete it while a cell was dark.

**Fix.** [The rule](../the-rule-for-deadlines.md) no longer asks what the keeper may delete. A longer life keeps any concurrent one, and what lapsed while it ran, but for [earlier windows](tvalues-1-an-old-window-comes-back.md).
The keeper leaves these keys for a dark cell too, but only 1 MiB of them in a range, each for the horizon. Within those bounds the longer life wins, and it
does not matter when the keeper passed.

The proof below asks for a bound, and not for 1 MiB, which is about 15,000 counters whether the range has 10 MB or 16 GB. So a range now keeps a sixteenth of its stored size if that is more,
as the journals do. A deleting walk reads the whole range anyway, so it grows by that sixteenth at most. Each key that is given up is counted in `given_up_keys`. The keeper cannot tell which of them a
dark cell has made, so the count is an upper bound on the lives that were cut.

## Why there must be a bound

Let the core make n keys with random values, which expire while a ship is dark. The ship may have made any one of those names with an earlier `SET` and a
longer life, and the core cannot tell which. After the merge that key must show the core's value, which only the core has. So the core must be able to give
each of the n values, and stores them all. A store that keeps less loses the longer life for some key.

For that key the same saved writes give the core's value if the cells meet early, and the ship's if they meet late. So beyond the bound the result either
depends on timing, or is the ship's value even if they meet at once. The latter was the bug. The keeper now gives up only keys beyond the bound. If it deletes
one just as the ship links, a session there can read the winner and then the loser.

| option | fault |
| --- | --- |
| no bound | Every expired key stays while a cell is dark. A counter takes 50 B and its name, and a string 36 B, its name and its value. If a hundredth of the planned 300,000 writes a second made such a counter, 72 hours would keep 50 GB at each copy. |
| tie the lives by a write when they meet, if that is in time | It makes the limit sharp, and loses every key whose cells meet later, though it is still stored. A merge would have to write, with no crash between. Not built. |
| a short wait for each key | A blackout of days would always lose the longer life, however few keys there are. Not built. |

**Tests.** `longer_lives::keys_that_were_made_apart_have_the_longer_life_whenever_their_cells_meet`, `a_longer_life_keeps_what_ended_within_it_though_the_other_cell_set_a_new_life`
and `an_endless_life_keeps_all_that_its_cell_had_not_seen_end`. The mesh's `made_apart::` has the keeper's part, and
`each_key_that_lacks_the_longer_life_beyond_the_budget_is_counted` shows the rest.

**Cost.** Up to that budget for each range with a dark replica, which each deleting walk reads again. A lapse names its earlier writes, at about 12 B a writer, and a
run keeps one more notch. When two rate limits meet, the window that is running also counts the other cell's that overlap it.
