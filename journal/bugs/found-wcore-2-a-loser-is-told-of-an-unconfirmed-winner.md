# wcore-2: a loser was told of a winner that no second home had

**Found** by a model tester.

**How it showed.** `SET k second NX GET` gave "first". The leader died, and `SET k third NX GET` won.

**Cause.** A deciding command that wrote nothing waited for nothing.

**Fix.** A lease counts the unconfirmed decisions by their keys. Such a command on one of those waits for the copy too.

Under a token, the repeat of a loser that got `UNCERTAIN` still gave its saved reply. Such a reply is now saved with a [doubt](deciding-5-a-token-confirms-an-undone-decision.md), which rests on the leader's last write to its keys.

**Tests.** `a_loser_is_not_told_of_a_winner_that_no_second_home_has` and the two `a_losers_repeat_…` in `one_winner::late_copies` of `sessions`.
