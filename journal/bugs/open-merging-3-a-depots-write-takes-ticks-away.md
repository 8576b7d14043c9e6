# open-merging-3: a depot's write takes a ship's ticks away

**Mended.** Found by a model tester, on 0.8.0, whose report follows. Its lines are those of `e39f4238`. Its scripts are in `tests/finds/merging`.

**Breaks** P150 and P151, in plain use. `sent.md`: "A depot's writes, expiry and collection leave it at 1." It errs on the safe side.

A ship's orders have their ticks. While it downloads a backlog, a depot updates them, and another ship writes any other key of the tag. The ship reads its orders, which fetches them.
`MESH SENT` then gives 0 for each, and `MESH UNSENT` lists them. That lasts 2 to 7 s on a working link (8 of 12 keys). If the link ends meanwhile it stays so in the dark: 50 of 50 keys after 15 s, in 3 of 3 runs.
With no write by the other ship it was 0 of 50, twice.

This is not sent-1, which needs a neighbour's removals. It may be the tick of seeds-15.

**Cause,** read. A fetched key counts with all that its sender knew (`ahead/src/overlay/mod.rs:264`), which has other ships' dots. A home's frames are noted as homed (`sync/src/receive/mod.rs:573`), but its answers to fetches are not:
`ahead/src/fetches/channel.rs:239` notes only a neighbour's. So the ship waits until its next question is answered.

**Script.** `a_depots_write_takes_a_ships_ticks_away.py`.

**Fix.** Before its answers to fetches, a home or neighbour now says what homes have of those writes, over the whole stretch of knowledge around each key. The asker saves that before the key. It waits for protocol 9.

| not chosen | why |
| --- | --- |
| Take all that a home's answer knows for homed | The home may itself have only read the key ahead. |
| Note it at the one key, as a neighbour's bound is | Two stretches for each key, in a knowledge that is saved and passed on. That is why bounds end at 2,048 keys. |

**Test.** `sent::a_depots_write_that_is_read_ahead_leaves_the_tick_whoever_else_writes_beside_it`, from a home and through a neighbour.

**Cost.** One small message before answers that bring new writers' dots, and a note that rides on the key's commit.
