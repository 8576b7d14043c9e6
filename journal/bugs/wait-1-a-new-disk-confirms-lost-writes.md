# wait-1: `WAIT` confirms at a cell whose disk was lost with answered writes

Found by the review of the promises' exceptions, as X40.

**How it showed.** A ship wrote in the dark and got an empty disk. The key was gone, the disk was in `lost_disks`, and `WAIT 1` gave 1.

**Cause.** The record of a cell's answers goes with its disk. `WAIT` was held only if the core knew of missing writes, which it cannot for a dark cell.

**Fix.** `WAIT` gives 0 while any disk of its own cell is lost and not accepted. It also waits while that may yet turn out: during the check at start, and from when the map shows another
disk until the core has listed that one. A replaced disk is listed also if it held no range, since it had the record of forwarded writes.

**Test.** `confirming::wait_confirms_nothing_on_a_new_or_restored_disk_until_an_operator_accepts_that` in `sessions`. It asks at every step from the start on. The check of the promises no longer excuses the case.
`confirming::wait_confirms_on_a_new_disk_if_the_old_one_had_no_write` is expected to fail, for the cost below.

**Cost.** After a new disk, a restore or a copy of a folder, `WAIT` at that cell gives 0 until `MESH ACCEPTLOSS`. After any start it waits for the check, which takes up to 4 s in the dark.

**That cost fails a test that 0.4.0 passed.** In the list of bugs' `power_loss_loses_no_saved_write.py`, `copies` gets `WAIT 1`, cuts all power and wipes that cell. Later it waits for `WAIT 1` there again,
without the `MESH ACCEPTLOSS` that the runbook of 0.3.0 already asked for, and times out. With a wait for the listing and that command added after each wipe, two seeds held through 150 wipes.
Both scripts are outside this repository, and the unchanged one still fails.
The failure of `salvage` in the same script was a bug of its own, [power-8](power-8-a-cut-during-a-repair.md).

**No rule can both pass `copies` and never confirm a lost write.** Let the wiped cell outlive the others' power by a moment, and answer one more write. A write to a held key may not wait for a link, so it can.
The other disks are then the same, byte for byte, as in `copies`, and `WAIT` must give the same answer in both. `WAIT` covers earlier connections and disks too: one for its own connection alone would pass, and confirm a lost write to a client that reconnects.
Two narrower holds were weighed, and not built:

| hold `WAIT` only | why not |
| --- | --- |
| if the old disk was unheard for 10 s or more | A cell that comes straight back on an empty disk is the one whose clients are still retrying their `WAIT`. |
| for a fixed time | A client that asks until it is confirmed gets the wrong answer, only later. |

So the hold stays: it costs one command, where the old answer confirmed a write that was gone.

**Nothing else fails `copies`.** A loss of power at every cell was suspected of holding `WAIT` by itself. Three variants of that case, of 150 s each, all got every `WAIT 1` and lost no write:

| variant | losses of power |
| --- | --- |
| no disk is wiped | 366 |
| one is wiped once and never accepted, and `WAIT` goes to the other cells | 351 |
| one is wiped each time, and `MESH ACCEPTLOSS` follows | 162 |

**A second model's verdict.** The histories hold. A last word at a clean stop would not help either, since the old disk may have run again in the dark.
