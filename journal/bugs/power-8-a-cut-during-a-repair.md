# power-8: a loss of power during a repair empties the store

**Found by** tracing a failure of `salvage` in the list of bugs' `power_loss_loses_no_saved_write.py`.

**How it showed.** The power failed just as a repair swapped the stores. The next start made an empty store, set the log aside, and reported a `damaged` and a `replaced` disk.
A depot refilled from its peer, which hid this until [wait-1](wait-1-a-new-disk-confirms-lost-writes.md) held its `WAIT`. A dark ship served nothing, and sent none of its writes. They were still in `store.damaged`.

**Cause.** The old store was renamed before the new one's name was synced, so a cut could keep the rename and drop that name. It was shown with a shim that drops any unsynced name, not on a real file system.

**A wrong guess.** The failure was first taken for a cost of wait-1, and the README said so.

**Fix.** The data folder is synced before the old store is renamed. So it is before a half-filled new store gives way to another, where reading the code showed the same gap.

**Test.** `power_loss::a_dark_ship_keeps_every_saved_write_if_its_power_fails_during_a_repair`, which fails in its 15th round without the fix. The second gap has no test.

**Cost.** One more sync in a repair.
