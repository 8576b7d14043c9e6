# check-11 to check-15: four kinds of refusal, and a false alarm

**These are open, and no fix was attempted.** **Found by** the check of the promises. None lost a write or gave a wrong answer, and only the first two have a test.

| | how it showed | what is known |
| --- | --- | --- |
| check-11 | Depots that had restarted while a ship's backlog crossed a slow link refused writes and `LOCAL` reads of their own keys, up to 30 s later. | It came in one round, with `--seed 70702`, and not in three rounds of those faults on earlier code. It is probably [start-1](start-1-a-depot-goes-on-forwarding-its-own-keys.md). |
| check-12 | At a depot whose disk had failed, a new token got `UNCERTAIN` in place of `MISCONF`. Repeated after the restart, it ran once. | **Fixed.** Looking a token up waited for all of the cell's notes, of which a failed disk never saves the last. A token with no note rests on none of them. `once::a_disk_that_failed_on_a_tokens_write` shows it. |
| check-13 | Two depots refused five repeated tokens with no fault. | The machine had a load average of over 500, and its real disk had stalled. See [guards-15](guards-15-a-held-write-is-too-far-behind.md). |
| check-14 | The check reported that a session went back. | That was its own fault: a round of over 1,000 assigned keys uses some of the next round's (`tests/promises/sessions.py`). |
| check-15 | Just after `RETIRE` and `ADMIT`, a ship forwarded writes to its own keys, and a fault then gave `UNCERTAIN`. | Such a cell serves only once it has been refilled, as the docs say. The check grants that only to depots, so it can fail on this. |

**Expected to fail.** For check-11, `lagging_homes::a_restarted_depot_takes_writes_to_the_keys_that_it_forwarded_as_it_started` in `sessions`.
