# acore-7: a move that parted two keys gave `NOREPLICA`

**Found** by a model tester.

**How it showed.** With all cells linked, `MSETNX` over two tags got `NOREPLICA` just as their slots parted.

**Cause.** Both routes still had their old server, so nothing had noticed that no home had both keys. The choice of a leader then found none, and took all for out of reach.

**Fix.** It then answers as for any request over several ranges: `CROSSSLOT`, or a wait for one tag to be joined.

**Test.** `one_winner::several_tags::a_move_that_parts_two_tags_gives_crossslot` in `sessions`. It passes without the fix too. The tester's script failed in its third move before, and now passes thirty.
