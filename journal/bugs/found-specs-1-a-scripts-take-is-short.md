# found/specs-1: a script's `STOCK.TAKE` is `SHORT` beside enough stock

**Found by** a model tester, on 0.6.0.

**How it showed.** 26 of 36 takes of 1 from a share of 100 were refused.

**Cause.** Needs were found only among queued commands, so the leader fetched nothing from the other homes.

**Fix.** A try notes the commands of stock that it runs. If one is short, the try is undone, their needs are fetched, and the script runs again. Under a cluster client's token beside a dark home, a take that stays short gives `UNCERTAIN`, as a plain one does.

**Test.** `scripts::a_scripts_take_gets_the_stock_that_another_home_has_whatever_keys_it_declares` in `cells`. The simulator's sessions fetch no stock.
