# tokens-S4: a restored ship takes from its old purse again

**Found by.** The list of known bugs of 0.3.0.

**How it showed.** Takes that lay in a courier's file, or on a first disk that turned up, overdrew the purse that the restored ship had used again.

**Cause.** A field cell never got a new purse, and trusted that its homes and neighbours had every take.

**Fix.** A restore or a new disk begins a [term](tokens-S2-a-reclaim-under-an-old-map.md), and the old purse waits for `STOCK.RECLAIM`. So does a lost
home's, which hearing the ships no longer frees.

Two overdrafts cannot be prevented, and `MESH CONFLICTS` lists both. A snapshot whose later takes no cell in reach has gives the same bytes and
messages as a plain restart, after which a share must wait for no link. The third reproduction, with a dark neighbour, is that case and still fails.
And the core sees the same whether a reclaimed ship had issued all or nothing.

Some copies by [rsync](tvalues-4-a-restore-by-rsync.md) are like a snapshot.

**Tests.** In `mesh`: `stock::takes_that_were_lost_with_a_disk_and_turn_up_later_overdraw_nothing` and
`stock::a_restored_ship_takes_nothing_from_a_purse_whose_last_take_a_dark_neighbor_has`, which fail without the fix.
`stock::what_a_snapshot_issues_again_while_its_later_takes_are_out_of_reach_is_listed` and
`stock::what_is_issued_again_from_a_share_that_was_reclaimed_unheard_is_listed` show the limit.

**Cost.** After each restore or new disk, an operator must reclaim that cell's stock and give it back.
