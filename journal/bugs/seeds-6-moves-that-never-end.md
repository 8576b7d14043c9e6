# seeds-6 and found/seeds: moves that never end, and stranded stock

**Found by** the simulator. A seed means something else on each commit, so each was traced on the one where it failed.

| cause | seeds of 5b2f1610 | seeds of 0584d748 | state |
| --- | --- | --- | --- |
| [A comparison on staged pieces](found-moves-2-a-large-key-is-sent-for-ever.md) | 1577000957, 1577001389, 1577001670 | 1512000092 | fixed |
| Pieces given up before their batch was confirmed | | 1512000377 | fixed |
| A fill's lost wake-up | 977000291 | | fixed in 0584d748 |
| A link of one item for each round trip | 1577001643 | 1577001643 | slow, not stuck |
| A reclaim that the check did not repeat | 1077000643 | | the check's fault |
| A lost warrant | | 312002784, 312003720, 312005256, 912000531, 912001341, 912001701 | the simulator's fault |

**Pieces given up.** A corrected clock made a staged piece look a week old, and it was deleted. The link then asks anew for the keys that it has told the sender of.
This piece's batch still waited for another frame, so its key was not among them. It now asks for those too, and that alone mends the seed.
Test: `a_piece_that_is_given_up_before_its_batch_is_confirmed_is_asked_for_anew` in `sync`.

**The wake-up.** A link that had found nothing reserved was told only of changed offers. Seeds 615 and 923 no longer fail without the fix, so it has a
direct test: `moves::a_range_that_is_reserved_after_its_offer_wakes_the_fills` in `mesh`.

**The slow link.** That seed shrinks each link's share to one byte. A stream then crosses two links, an item at a time. No frame loops, and all agree after 75 s. The check is unchanged.
Traced again on `7e3b961f`, it agrees after 86 s. In that time the slowest link carries 504 batches, of 44 kB in all, which is one for each round trip of about 170 ms.
With batches and shares of 1,000 bytes, the same seed has agreed at the check's first look, after 21 s. A real link's share is at least 1 MiB, so the time comes from the simulator's limit.
`the_replicas_agree_within_a_minute_in_seed_1577001643` in `seeds` is expected to fail. Any change of timing could bring it under the minute, so its passing would show no fix.
No cell can have such a link: a share is at least 1 MiB and a batch may have 32 KiB, whatever the settings. With those, 2,000 entries cross two far links within 6 s:
the links' `costs::with_the_least_share_of_a_real_cell_…`. So this is no known issue.

**The stock.** A replica whose log was behind refused one `STOCK.RECLAIM`, and the check went on without it. With the check of 0584d748, which sends it again, the seed passes on 5b2f1610.

**The lost warrant.** There are two depots. One is restored from a backup in which the other is retired. That one was admitted later, but has no [warrant](X77-a-retired-core-cell-changes-the-map.md):
its disk was lost too, or it never linked. The restored depot cannot tell it from a depot that is still retired, and shuts it out. That is right, since a stolen one would look the same.
But the simulator's voters went on from a map that no disk had, so its operator saw nobody to admit. They now go back to the latest map on a disk, if that has them all as retired. Seeds 1900000503 and 1900000944 were the same.
On real cells `MESH FLEET` shows the depot as retired, and a second `MESH ADMIT` mends it.
Tests: `a_restored_depot_links_to_one_that_was_admitted…` in `seeds`, and `disks::an_admission_that_went_with_both_depots_disks_…` in `cells`.

[faults-3](faults-3-a-move-that-did-not-end.md) may be either of the first two.
