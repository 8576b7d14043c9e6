# tlast-1, tlast-2: reads wait after a return that brings no backlog

Found by testing the last fixes of 0.4.0. The fixes of tsync-2 and tsync-4 caused them.

**How it showed.** After all depots restarted together beside idle ships, default reads at the homes waited in two spells of 3 to 4 s, and some got `BEHIND`. After an idle ship's restart or a cut of 2 s,
`STRICT` reads at its homes did so for about 3.7 s. Nothing was stale or lost.

**Cause.** A home waited 2.5 s for a returning ship's word to come by way of another home. It could not tell whether that word had come, or had anything to say. After a restart, default reads waited with it.
The second spell came when the ship went back to its preferred home.

**Fix.** A field cell first tells each home its *inventory*: the writes that it has, and which of them may be due (`goals/inventory.rs`). The home strikes out what it has or has heard of, and waits only where something
is left. Default reads wait only for the part that may be due. The time limits remain for a cell that sends none, because its knowledge has over 1,024 stretches or a neighbour has yet to speak.

**Tests.** In the links' `words`: `homes_that_restart_together_do_not_wait_for_a_ship_that_has_nothing_old_for_them` and `a_returning_ships_other_home_waits_no_longer_than_its_word_takes`.
The reproductions went from 3 of 5 restarts with refusals to none, and from 5 of 6 returns to none. At 0.3 s each way the longest `STRICT` wait is 1.9 s.

**Cost.** A new message, of about the size of the cell's knowledge, once on each link of a field cell.

## Refusals during plain moves

The check of the promises saw a few `STRICT` reads get `BEHIND` under `split,move,hold,drain`. A trace showed why. A replica waits 0.5 s after a linked ship has changed homes for a range, and one timer served all
of that ship's ranges. So each further move kept the earlier ranges shut too. Each range now has its own time.
`words::a_ship_that_keeps_changing_homes_for_one_range_holds_up_no_strict_read_in_another` shows it.
