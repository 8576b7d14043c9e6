# The merge depended on when the keeper had passed

**Found** in the list of known bugs. It was documented as a limit.

**How it showed.** The core made a counter with a deadline while a ship was dark, and the ship made one of the same name with a longer life. That life
kept the core's count only if they met before the keeper had deleted it.

**Cause.** Any longer life kept all of a key, while the keeper went by what the dark cell could have received.

**Fix.** A life keeps a counter or a `SET … EX` string only if they held a write in common, and the keeper reads the same records. See
[the rule for deadlines](../the-rule-for-deadlines.md).

**Tests.** `longer_lives::a_counter_or_a_string_that_was_made_apart_keeps_its_own_life`, and `random_lives::the_keeper_may_pass_at_any_time`, which plays
each history with the keeper and without. `an_endless_life_keeps_all_that_its_cell_had_not_seen_end` now lets the other cells hear one write of the key
before they part, since a key that is made apart is another key.

**Still open.** In 6 of 120,000 histories the keeper still made a difference.

- A key has one lapse for all its ended lives. A longer life that saw the last of them also brings back an earlier one, unless that has been deleted.
  A lapse for each life would be exact, and would grow with each window of a rate limit.
  `random_lives::known_bug_a_longer_life_brings_back_an_older_count_unless_the_keeper_has_passed` shows it.
- A counter goes on with its expired run, but starts a new one once that is deleted. The old run spans more dots, so another life may take it for the
  same key. Holding only the run's last dot would lose increments that a longer life had seen.
- The note of a deleted `PERSIST` can tie two later lives to one line until the keeper removes it.

In each, the difference is whether a concurrent longer life also keeps writes that it had not seen.

**Cost.** Two counters that were made apart no longer share the longer life, until a write or a life has seen both.
