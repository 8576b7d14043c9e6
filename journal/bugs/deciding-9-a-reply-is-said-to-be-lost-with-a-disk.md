# deciding-9: a token's reply was said to be lost with a disk

**Found** by a stress of moves and clean restarts, five times in seven minutes. No disk was lost.

**Cause.** All five were on cluster ports, whose tokens all cells share. Only the leader that ran the write has its reply. The next has just the receipt, and gave the one reason that it knew.

**Fix.** It asks the cell that the receipt names. If that fails, the error says that no cell in reach has the reply.

**Test.** `leaders::the_next_leader_gets_a_tokens_reply_from_the_last` in `sessions`. `short_tokens::…_is_slow` had demanded `UNCERTAIN`. It now demands the first reply, and that no other home has written.
