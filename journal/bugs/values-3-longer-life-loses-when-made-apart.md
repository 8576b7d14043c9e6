# The longer life loses for keys that two cells made apart

**Open. Found** by the tester of values. It came with [the rule for deadlines](../the-rule-for-deadlines.md), whose fourth part takes back the promise that
of `EXPIRE` ‖ `EXPIRE` or `PERSIST` the longer life wins.

**How it shows.** On a key that neither cell had:

| depot ‖ dark ship | after the merge | after 12 s | due |
| --- | --- | --- | --- |
| `INCR`, `EXPIRE 12` ‖ `INCRBY 10`, `EXPIRE 1000` | 11 | 10 | 11 |
| `ZINCRBY ann`, `EXPIRE 12` ‖ `ZINCRBY bo`, `PERSIST` | ann, bo | bo | ann, bo |
| `SET later EX 12` ‖ an earlier `SET earlier EX 1000` | later | earlier | later |

In the last row one session reads the winner and then the value that had lost, with no write between. A set can lose members too, if they had expired
when their cell set a new life and the longer life had seen none of them. 0.3.0 lost these only if the keeper passed before the cells met.

**Cause.** `is_dated` in `expiry/held.rs`, and the test for a lapse in `expiry/ends.rs`: a life keeps such data only if both held a write in common.

**Three aims conflict.** The keeper cannot know whether a dark cell has made a key of the same name with a longer life. If it deletes the expired key,
either the longer life never keeps it, as now, or the answer depends on when the keeper passed, as in [data-16](data-16-the-merge-depended-on-the-keeper.md). If it does not,
every expired key is stored for as long as any cell is dark. Never setting `is_dated` would choose that last way. It was not tried.
[check-1](check-1-longer-life-loses-on-a-shared-key.md) has a narrower attempt, which failed.

**Tests**, in `longer_lives`:

- `known_bug_a_counter_that_was_made_apart_lacks_the_longer_life`
- `known_bug_scores_that_were_counted_apart_lack_the_endless_life`
- `known_bug_a_string_that_had_lost_shows_once_the_winners_shorter_life_ends`
- `known_bug_an_endless_life_loses_counts_if_no_other_cell_heard_its_last_write`, and the same for `members`. These play the histories that
  `an_endless_life_keeps_all_that_its_cell_had_not_seen_end` had before the rule, when they passed.

`a_counter_or_a_string_that_was_made_apart_keeps_its_own_life` pins the present rule, and must go with a fix.
