# tokens-S8: takes get `SHORT` though the cells in reach have enough

**Found by** a test that failed on a busy machine ([tests-5](tests-5-failures-on-an-overloaded-machine.md)), and in the last tests of 0.4.0.

**How it showed.** A ship's pipeline of six takes that each had to ask took 70 ms or 520 ms, and on a busy machine ran out of time. And of takes that competed
for one stock, none got any in 3 of 120 runs.

**Causes.**

- A ship asked the home that had the stock, even if it synced that key with another. Only the cells on an errand's way send its stock on at once, so each take waited for the next
  window of the ship's link: 100 ms at best, and 3 s beside a backlog.
- Of two cells that are short, the one with the earlier name keeps its stock if it can get the rest ([tclients-13](tclients-13-two-homes-swap-stock.md)). It counted only its own links
  for that, so two ships swapped until their time was up.
- It ceased to count as short when its errand was back, which is before the stock is.

**Fix.** A field cell first asks the cells that it syncs the key with. A cell also keeps its stock if it could get the rest from the cells on the asker's way, or from all that have some.
It counts as short until the writes that hand stock over have come.

Reserving each offer was not chosen. A cell at a dead end never hears that an errand has failed, so hopeless takes would keep stock from others.

**Tests.** In `mesh`, each fails without the fix: `stock::the_home_that_a_ship_syncs_with_hurries_another_homes_stock_to_it`, `stock::two_short_ships_swap_no_stock_through_a_home` and
`stock::a_cell_whose_stock_is_on_its_way_does_not_swap_what_it_has`. On real cells the pipeline then took at most 126 ms in 8 runs, and some take succeeded in each of 360 contests.

**Cost.** An errand may take one more hop between depots.
