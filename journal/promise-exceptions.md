# Exceptions to the promises

These are the X numbers of [the list of promises](promise-list.md), as far as 0.6.0. That list names the later ones.

## Exceptions

X1 to X78 are what the documents of commit 0d40c6e took back, X79 came with `OVERLOAD`, and X80 to X106 are [those of 0.6.0](#those-of-060). S1 to S34 are suspicions that came from reading the code of 0d40c6e, and had not been reproduced. The last two columns say where each stands.

*Kind* is **lost** (an acknowledged write), **wrong** (an answer), or **outage**; *leak* is space or memory, and *hole* is security.
**KF** marks a known failure of that time, and **I** what the contract itself allows. A row with several parts has the verdict of the one that is furthest from mended.

- *Mended*: the docs no longer make the exception. A test is given by the start of its name.
- *Stays*: the *interface* defines it, it is a *limit* of any such store, it is a *choice* or a missing feature, or it is a *cost* in time or space and no wrong answer.
- *Impossible*: no fix can mend what is left, and the link has the argument.
- *Open*: a fix is left to try, and the [known issues](../docs/known-issues.md) or the README have it.
- *Unsettled*: neither proved nor dismissed.

Of X1 to X79, 17 are mended, 37 stay, 9 are impossible and 16 are open. Of the suspicions, 23 are mended, 5 dismissed, 3 stay, 2 are open and 1 is unsettled.

The verdicts come from reading the docs, the bugs' files and parts of the code. The named tests exist, and were not run for this list. "Run" marks a case that was tried once on real cells of 82fbcc0, and has no test.
A fix "to try" has not been built.

| | takes from | exception or suspicion | stated in, or found with | kind | now | why |
| --- | --- | --- | --- | --- | --- | --- |
| X1 | P32 | After a depot is restored (and all cells killed), a consumer of changes keeps other values than the replicas. | `performance/faults.md` | wrong; KF | mended | The run's cause is not proven. The suite could give that report by itself, and the feed had two real misses: [tokens-F1](bugs/tokens-F1-the-suite-reads-too-early.md), [tokens-F2](bugs/tokens-F2-a-cursor-that-was-cut-back.md), [tokens-F3](bugs/tokens-F3-a-lost-write-read-through-a-depot.md). `changes::a_mirror_drops_removed_keys`. [tops-5](bugs/tops-5-a-consumer-reads-at-a-dark-leader.md) was another way. |
| X2 | P5, P13 | Just after a depot that was restored in the dark returns, a read counts a repeated token twice. | `performance/faults.md` | wrong; KF | mended | [tokens-T5](bugs/tokens-T5-a-repeat-shows-during-a-merge.md), [tokens-T9](bugs/tokens-T9-repeats-that-stay.md). `repeats::no_read_shows_a_repeat`. |
| X3 | P7 | A session at a field cell reads a value and then the one that it replaced, after partitions and a retirement. | `performance/faults.md` | wrong; KF | mended | The cause is inferred: [sessions-2](bugs/sessions-2-a-write-earlier-than-what-it-replaces.md). `frames::a_write_is_never_earlier` |
| X4 | P24 | A cluster client's read lacks an answered write, when one home has just restarted and another is paused. | `performance/faults.md` | wrong; KF | mended | [sessions-3](bugs/sessions-3-an-old-leader-answers.md). `leaders::a_leader_that_is_cut_off_stops` |
| X5 | P39 | Under load, the drain of a depot with 15 MB to send at 2 Mbit/s does not end. | `performance/faults.md` | outage; KF | mended | [merges-1](bugs/merges-1-a-drain-stands-behind-replies.md). `whatever_lane_is_full_each_later_one`. So is a drain that also fed ships: [drain-1](bugs/drain-1-a-drained-depot-feeds-its-ships.md). |
| X6 | P21 | A depot behind such a link closes a connection that writes in bulk. | `performance/faults.md` | outage; KF | mended | The cause is inferred: [merges-12](bugs/merges-12-a-slow-line-is-taken-for-a-lost-home.md). `witnesses::a_linked_home_that_is_slow_to_answer` |
| X7 | P9 | A write to a held key at a linked field cell gets `BEHIND` (long backlog, moves, splits). | `performance/faults.md` | outage; KF | **open** | Narrowed by [sessions-9](bugs/sessions-9-a-held-write-pays-for-a-link.md), which has the rest. See also [guards-15](bugs/guards-15-a-held-write-is-too-far-behind.md). |
| X8 | P17 | A `STRICT` read is stale when a congested link between depots is closed. | `performance/faults.md` | wrong; KF | mended | [merges-11](bugs/merges-11-strict-beside-a-silent-link.md). `words::a_linked_home_must_speak_first` |
| X9 | P9, P39 | With no CPU to spare, held keys are refused, or a restored depot is not `caught_up` after 60 s. | `performance/faults.md` | outage; KF | **open** | [guards-15](bugs/guards-15-a-held-write-is-too-far-behind.md), [merges-2](bugs/merges-2-a-late-worker-makes-reads-strict.md), [merges-16](bugs/merges-16-a-restored-depot-is-slow-to-catch-up.md) |
| X10 | P53, P3 | A storm of 280 busy cells ends with a third of requests refused, and backlogs that do not shrink (also `performance/scale.md`, `sizing.md`). | `performance/faults.md` | outage; KF | **open** | The known causes are mended or narrowed ([merges-2](bugs/merges-2-a-late-worker-makes-reads-strict.md), [merges-3](bugs/merges-3-backlogs-wait-for-a-lagging-home.md), [merges-4](bugs/merges-4-a-backlog-behind-a-shared-tag.md)). [Scale](../docs/performance/scale.md) says what load that size carries now. |
| X11 | P18, P23, P5 | With no CPU to spare a reply takes over 3 s, a stock client resends, and an increment counts twice. | `performance/faults.md` | wrong; KF | impossible | No write starts that has waited too long. The rest needs a token: [sessions-14](bugs/sessions-14-a-late-reply-is-sent-again.md). A flood alone no longer excuses a late reply: [overload-3](bugs/overload-3-late-refusals.md). |
| X12 | P22 | A request during a move gets `BEHIND` or `UNCERTAIN`, if the old home's last writes need over 2.6 s. | `performance/faults.md` | outage; KF | **open** | Narrowed to the keys that were used, for up to 16,384 on a link: [sessions-12](bugs/sessions-12-a-move-shuts-a-range.md). |
| X13 | P5, P13 | A repeat shows twice after a new disk was filled from a field cell that was spared its receipt; for good if two were (also `clients.md`). | `performance/faults.md` | wrong; KF | mended | [tokens-T3](bugs/tokens-T3-a-home-filled-through-a-spared-ship.md). `receipts::homes_that_get_writes_through_a_spared_holder`. Not for what 0.3.0 spared. |
| X14 | P1, P2 | A write that only one disk had goes with that disk, if it is destroyed or replaced by an older copy. For a forwarded write that is the home's disk. | README; guarantees 1; operations; stock | lost; I | stays: limit | [Below](#why-these-cannot-be-mended) |
| X15 | P1 | `RETIRE` cannot know of writes made in the dark, and `FORCE` gives up known ones. | resharding; operations | lost; I | stays: interface | `RETIRE` now knows of more: [mesh-2](bugs/mesh-2-retire-takes-sole-writes.md), [tools-1](bugs/tools-1-retire-forgets-sole-writes.md). It asks a linked cell: [retire-1](bugs/retire-1-a-ship-with-a-backlog-was-retired.md). Writes whose news had not crossed when the link ended count as made in the dark. |
| X16 | P1, P49 | A write that only this cell had is lost if it lay in a damaged part, or later in the log. | storage | lost | **open** | A damaged value costs only its payload ([xdisks-2](bugs/xdisks-2-damage-to-the-last-member-undoes-removals.md)), and a block of the log that is lost twice only its own keys ([storage-6](bugs/storage-6-a-bad-log-block.md)). The damaged bytes are X14. A large table is mended from its parity, and [vtools-6](bugs/vtools-6-damage-costs-a-whole-key.md) has the rest. |
| X17 | P1, P43 | Power loss within 100 ms of a write whose log block is also damaged loses it unnoticed. Damage is found only when read. | storage | lost | mended | [storage-15](bugs/storage-15-a-lost-last-block-goes-unreported.md). `faults::damage_to_the_last_block`. Damage to data at rest is still found only when it is read. |
| X18 | P12 | A lost disk leaves half a `MULTI` or `MSET`: different links or priorities, over 1 MB, a restart or much writing since, or a repetitive backlog. | monitoring | lost, wrong; I | stays: interface | The missing half is X14. [What was tried](whole-transactions.md). |
| X19 | P43 | Half a transaction is not in `lost_writes` if a second cell failed. | monitoring | wrong | mended | [disk-5](bugs/disk-5-damage-tears-a-transaction-unlisted.md). Where every witness is lost, `lost_disks` names the ranges that may be torn. |
| X20 | P35, P1 | If a dark cell made a key of the same name with a longer life, the other's `SET … EX` string or increments are deleted anyway. | collection | lost | impossible | Mended up to 1 MiB in a range, for the horizon: `longer_lives::keys_that_were_made_apart`. Some bound must stay: [values-3](bugs/values-3-longer-life-loses-when-made-apart.md). |
| X21 | P45, P5 | A backup, or a retired cell, older than the horizon may leave a number off by what `MESH CONFLICTS` lists. | interface; collection; operations | wrong; I | stays: interface | |
| X22 | P45, P4 | A removal on such a copy silently takes a concurrent value that had lost. | interface; collection | lost; I | stays: interface | |
| X23 | P1, P20 | `MESH RECOVER`, `RESTOREVOTERS` and `--accept-data-loss` serve what is left, or start empty. So do voters that all have `first-start`. | resharding; operations | lost, wrong | stays: choice | An operator asks for it. Wiped voters no longer form a cluster unasked: [mesh-6](bugs/mesh-6-first-depot-founds-its-own-cluster.md). |
| X24 | P48, P1 | An import sets a counter, so increments since the export are lost; an existing stock key is left; conflicts are not exported; an export is no snapshot. | import-export | lost | stays: choice | [Imports only assign](import-format.md). |
| X25 | P41, P55 | Restored voters forget splits and moves, may forget `DRAIN`, `PRIORITY` and `BALANCE`, and forget a `RETIRE` until a later map links, or for good after 1,024 changes. | resharding | lost (map), hole | impossible | Until a later map links, nobody can know ([below](#why-these-cannot-be-mended)). From then on a `RETIRE` is made again, however many changes came before ([mesh-11](bugs/mesh-11-recall-after-1024-changes.md)) or since ([X25](bugs/X25-a-retirement-is-forgotten.md)). |
| X26 | P5, P23, P24 | A client that resends after a broken connection, a pause, a death or a too large pipeline counts twice. | README; guarantees 3; resending; cluster-clients | wrong | stays: limit | [Below](#why-these-cannot-be-mended). So does a clean stop after a gap of over 2 s: [sess-4](bugs/sess-4-clean-stop-doubles-a-pipeline.md). |
| X27 | P13, P14 | A restored or wiped cell may have forgotten a token: it runs it again with a new reply; until the runs meet nothing is promised, and any write but an increment has run twice. | clients | wrong | impossible | [Below](#why-these-cannot-be-mended). A forwarded token no longer runs again at a restored home: [check-4](bugs/check-4-a-restored-home-runs-a-token-again.md). |
| X28 | P13, P4 | A field cell that was spared receipts removes a key after seeing some repeats; those count after the removal. | clients | wrong | mended | [tokens-T4](bugs/tokens-T4-repeats-outlive-a-removal.md). `repeats::a_removal_that_comes_after_the_receipts`. Not for voids that 0.3.0 joined. |
| X29 | P13, P57 | A clock that is wrong by 7 days to a year lets a repeat go unnoticed. | clients | wrong | **open** | Mended where the running time shows the error. The rest is a [stated limit](../docs/guarantees.md#what-no-cell-can-know): [tokens-T8](bugs/tokens-T8-a-wrong-clock-hides-a-repeat.md). One case [has a fix left to try](weakened-promises.md). |
| X30 | P13, P14 | At cluster ports the next leader may say only that the write has run, or run it again if the dead cell alone had it. | cluster-clients | wrong | impossible | As X27. "The write has run" is now said only if it is there ([tokens-T2](bugs/tokens-T2-a-receipt-without-its-write.md)), and is true, though not the first reply. |
| X31 | P11 | Another connection's forwarded write is missing while only cells out of reach have it. A pool that reconnects reads without it. | interface; guarantees 4; clients | wrong; I | stays: interface | |
| X32 | P24 | The writes that a leader answered while it heard no other home are missing until it is back. | cluster-clients | wrong | stays: promise 5 | With a home in reach, the next leader has the write or refuses the read: [sessions-13](bugs/sessions-13-a-dead-leaders-last-writes.md). |
| X33 | P6, P7 | Nothing is promised between cells: a client that connects elsewhere may read an older state. | guarantees 4 | wrong; I | stays: interface | |
| X34 | P12 | Another replica may show a part of a `MULTI` while it catches up. Writes to different keys arrive in any order. | interface; guarantees 2, 4; merging | wrong; I | stays: interface | One key shows only whole, which is P59: [vcore-6](bugs/vcore-6-a-large-key-shows-writes-out-of-order.md). |
| X35 | P3, P16 | For 60 s after a cell returns, a default read may lack its writes; beyond a link that is down for 4 s, reads answer without them. `LOCAL` promises nothing. | README; reading-ahead | wrong; I | stays: interface | |
| X36 | P17 | `STRICT` misses a write that is queued behind a burst on the line, just after the link was idle. | reading-ahead | wrong | mended | [merges-10](bugs/merges-10-stale-behind-a-buffer.md). `words::the_first_write_on_an_idle_link` |
| X37 | P20, P11 | A cell with an old disk that reaches nobody serves its old data. | guarantees; resharding | wrong | stays: limit | [Below](#why-these-cannot-be-mended) |
| X38 | P20 | A device snapshot that lacks only its last two seconds passes for current, if their sender has restarted or is out of reach. | resharding | wrong | impossible | Reads are mended for a sender that has restarted: `disks::a_snapshot_that_nothing_gives_away`. The rest: [mesh-16](bugs/mesh-16-two-holes-in-the-check-at-start.md). |
| X39 | P20 | A copy that starts behind a far slower link than it last had takes itself for dark, and serves old data. | resharding | wrong | impossible | A copy now waits 8 s, and any wait has a slower link: [mesh-16](bugs/mesh-16-two-holes-in-the-check-at-start.md). |
| X40 | P15 | `WAIT` at a cell whose own disk was lost counts only the lost writes that the core knew of; none if the old disk passed for current. | clients | wrong | mended | [wait-1](bugs/wait-1-a-new-disk-confirms-lost-writes.md). `confirming::wait_confirms_nothing_on_a_new_or_restored_disk`. An unnoticed snapshot is X38. |
| X41 | P32 | A consumer is not told to rescan for a field cell's lost disk unless its cursor was used at a field cell or the core knew of the writes, nor for an old disk that passed for current. | changes | wrong | mended | [tokens-F3](bugs/tokens-F3-a-lost-write-read-through-a-depot.md), [clients-6](bugs/clients-6-a-page-read-on-a-new-connection.md), [tokens-F7](bugs/tokens-F7-no-rescan-after-an-unnoticed-snapshot.md). The check no longer grants it. |
| X42 | P29 | Stock is issued twice if a device snapshot starts in the dark. | stock | wrong | impossible | [tokens-S4](bugs/tokens-S4-a-restored-ship-takes-again.md) |
| X43 | P29 | Stock is issued twice if an operator reclaimed a share from which its cell had issued unheard. | interface; stock | wrong; I | stays: interface | |
| X44 | P29, P30 | Takes that were lost with a disk are issued again, and overdraw if they come back from a backup or an admitted cell. | stock | wrong | mended | A lost disk's stock waits for `STOCK.RECLAIM`: [tokens-S4](bugs/tokens-S4-a-restored-ship-takes-again.md). `stock::takes_that_were_lost_with_a_disk`. [tops-4](bugs/tops-4-one-backup-restored-twice.md) was another way. |
| X45 | P25 | A listing lacks keys that are still in a backlog. A cluster client's `SCAN` misses keys whose leader changes. A collection's scan may give members twice. | interface; cluster-clients; commands | wrong; I (first) | impossible | The first is the contract's, and the last is as in Redis. The second is mended, but after a long rest or with [an old list of cells](bugs/vclients-4-an-old-list-of-cells-misses-keys.md): [scan-1](bugs/scan-1-a-cluster-scan-misses-keys.md). `scans::a_scan_of_all_cells` |
| X46 | P4 | Conditions are no locks across a cut or at a field cell (see P73 and X80): `NX`, pops and `INCR`'s reply go by what the cell has seen; of two `APPEND`s one wins; `RENAME` leaves a concurrent write behind. | interface; README; merging | wrong; I | stays: interface | |
| X47 | P35 | A dark cell shows a key as expired, and counts from nothing, although another has lengthened its life. | interface; merging | wrong; I | stays: interface | |
| X48 | P57 | A lone core cell's clock is always believed; two that never agreed are corrected only before 2026; up to 4 s of error passes. | resharding | wrong, lost | **open** | Nothing tells which clock is right, and an offset is known only to within a link's delay. The 4 s are a chosen margin. Deleting is narrowed: [mesh-4](bugs/mesh-4-a-restart-forgets-the-time.md), `expiry::a_clock_that_no_other_core_cell_confirms`. [values-8](bugs/values-8-fast-clock-set-right-loses-a-write.md) is another way, and a stated limit. For a ship that links, it [has a fix left to try](weakened-promises.md). |
| X49 | P44 | `backlog_bytes` lags, and is too low after many removals; `caught_up` allows 3 s of trailing and says nothing of dark cells. | monitoring; reading-ahead | wrong; I (last) | mended | The lag and `caught_up` are as defined. The rest is [mended](bugs/X49-forgotten-removals-have-no-size.md). |
| X50 | P27 | Missing commands and types; byte order of members; no hexadecimal scores; JSON integers past 64 bits become floats; other error texts. | commands; documents | wrong | stays: choice | [data-15](bugs/data-15-small-differences.md) has more. |
| X51 | P33 | Events are merged, added or differently named; an expired key gives `del` only when it is deleted. | clients | wrong | stays: choice | |
| X52 | P34 | `DEL` does not clear a deleted document's conflicts; other conflicts than assignments stay until written again. | documents; collection | wrong | mended | `DEL` and `FLUSHALL` clear them: [X52](bugs/X52-a-deleted-documents-conflicts.md). The others stay by choice. |
| X53 | P6, P21 | A session whose past is out of reach is closed, and loses its `MESH READS`. | guarantees 4; clients | outage | stays: cost | The other choice is an older value. [tclients-14](bugs/tclients-14-a-short-silence-loses-a-pools-write.md) narrowed it, and [check-5](bugs/check-5-refusals-and-closed-sessions.md) has closings that are not traced. |
| X54 | P9 | A cell serves a range only once it is filled. An empty disk serves nothing in the dark, and refills only with a majority of the voters. | guarantees 5; resharding | outage; I | stays: interface | |
| X55 | P9 | After a start a cell waits 2 s (field) or 10 s (core), and up to 4 s in the dark (8 s for a copy). | guarantees 5; resharding | outage | stays: cost | |
| X56 | P9 | An old disk with a replica in reach serves only once caught up, however long that takes. | interface; resharding | outage; I | stays: interface | |
| X57 | P9 | A write to a held key waits for a link in a `MULTI` that reads, after a read that waits, or as a `STOCK.TAKE` beyond the share. | interface; guarantees 5; reading-ahead | outage; I (not the second) | **open** | The second is [held-1](bugs/held-1-writes-to-held-keys-wait-for-links.md). The others are the contract's. |
| X58 | P9 | A core cell slows its writers up to twentyfold for another home. | guarantees 5; sync | outage | **open** | [held-1](bugs/held-1-writes-to-held-keys-wait-for-links.md) |
| X59 | P9 | A write to a held key waits if the cell forwarded requests for it before it held it, and lacks what they were shown. | guarantees 5 | outage | **open** | [held-1](bugs/held-1-writes-to-held-keys-wait-for-links.md). No fix is possible for the key itself. Other keys still wait after a listing, very many keys or a restart. |
| X60 | P9, P49 | A full, failed or stalled disk gives `MISCONF`, `BEHIND` or `UNCERTAIN`; after a failed sync or a quota it needs a restart. A large command gets `OOM`. | guarantees 5; storage; operations | outage | stays: cost | A bad disk no longer holds up sync between other cells: [storage-1](bugs/storage-1-a-full-depot-stops-sync.md). [guards-15](bugs/guards-15-a-held-write-is-too-far-behind.md) and [tests-3](bugs/tests-3-seeds-that-failed.md) have refusals that are open. |
| X61 | P3, P16 | Behind a long backlog replicas do not agree in 60 s: a read gets `BEHIND` if its key cannot come in time, or the room for 200,000 fetched keys is full. | guarantees 2; reading-ahead; `performance/faults.md` | outage; I | stays: interface | Wider than it was: that room now [follows the smallest replica](../docs/reading-ahead.md#room-for-fetched-keys). |
| X62 | P16, P22 | A slow link or cell makes reads wait at every replica once it is 10 s late; so does a ship that goes dark between two homes, for 16 s. | reading-ahead | outage | stays: cost | |
| X63 | P13, P14 | A token's retry stays `UNCERTAIN` while the home that may have run it is out of reach, and for good if its reply was lost with a disk. | clients | outage | narrowed | The other choice is to run the write twice. A reply that has reached the asking cell [is given again](bugs/W14-a-repeat-during-a-clean-restart.md). |
| X64 | P15 | A dead home lowers `WAIT` for every client, and a lost write makes it 0 until `MESH ACCEPTLOSS`. | interface; clients | outage; I (first) | stays: interface | The second keeps P15. |
| X65 | P12, P22 | The first transaction on a split tag may get `BEHIND` while its data moves. A field cell does not mix held keys with others. | clients | outage | stays: cost | |
| X66 | P18 | A large command, or one that waits for the disk, outlasts the deadline, and delays others on its key or from the same forwarding cell. Some commands lock a large key for seconds. | storage; `performance/commands.md` | outage | **open** | Bounded now, but it holds up other keys too: [guards-3](bugs/guards-3-one-slow-read.md). |
| X67 | P31 | Stock is out of use while a home is down, restored, wiped or retired, or a field cell is retired, restored or wiped; a late request may still move stock. | stock | outage | stays: cost | Wider than it was, which mends X44. See [values-4](bugs/values-4-a-moved-folder-holds-its-share-back.md). |
| X68 | P32, P33 | A consumer must rescan past the budget for removals or after a lost disk. A subscriber is closed when it falls behind or its cell regains a home. | changes; clients | outage; I | stays: interface | |
| X69 | P24 | A new leader answers `BEHIND` unless the homes are well under a second apart. ioredis cannot pipeline `MESH`, `STOCK` or `EDGE`. | cluster-clients | outage | **open** | Homes may now be 3 s apart, but for a leader's first clients: [sess-8](bugs/sess-8-a-bulk-load-lapses-the-lease.md). |
| X70 | P41, P39 | The map cannot change without a majority that answers in 3 s. Joining or leaving a range needs a direct link to a home. A range whose homes are all empty waits for a dark holder. | operations; resharding | outage; I (first) | stays: interface | The others cost only time. [mesh-7](bugs/mesh-7-a-range-with-no-active-home.md) narrowed the last. |
| X71 | P22 | A paused home raises p99, and a home that loses power gives a few errors. | `performance/serving.md` | outage | stays: cost | Narrowed: a clean stop fails nothing, and a slow home is [left](../docs/guarantees.md#clean-restarts-and-slow-depots). The writes on their way to a home that dies or freezes get `UNCERTAIN`. |
| X72 | P52 | A restart of the receiver loses a large value's pieces. Past a journal's budget both ends scan. Thin links break once or twice a minute. | sync; performance | outage | stays: cost | The first is mended: [merges-14](bugs/merges-14-a-large-value-starts-again.md), `large_values::a_value_resumes`. |
| X73 | P56 | Cells of different releases do not link, and an upgraded folder cannot go back. | CHANGELOG; operations; storage | outage | stays: cost | Cells link if they have a protocol in common. No release up to 0.5.1 has one with a later. |
| X74 | P21 | Requests past the limits on size, connections or buffers close the connection. | clients | outage | stays: cost | |
| X75 | P50 | A dark cell holds back collection and the deletion of expired keys; so does a slow clock. Counters with a deadline keep 45 B a writer. Restarts leave 23 B for good. | collection; `performance/storage.md` | leak | stays: cost | |
| X76 | P51 | Memory passes the budget for the largest value, large replies, overload under 256 MiB, over 64 backlogs a GiB, overwritten fetched keys. | storage; sync; reading-ahead; collection | leak | **open** | [shortcuts-3](bugs/shortcuts-3-stranded-keys-overrun-memory.md) has one, and [memory-1](bugs/memory-1-what-passes-the-budget.md) has more. Additions to expired keys are [mended](bugs/X76-additions-to-an-expired-key.md). |
| X77 | P55 | With no password a stolen field cell can change the map. A dark neighbour syncs with it until it hears. A stolen core cell can change the map even after it is retired. | security | hole | **open** | The first is mended: [guards-14](bugs/guards-14-the-map-with-no-password.md). The second is [impossible](#why-these-cannot-be-mended). The third now also needs a field cell that is not retired: [X77](bugs/X77-a-retired-core-cell-changes-the-map.md). |
| X78 | P54, P55 | Disks, backups and HTTP have no encryption. Certificates never expire, and a renewed one leaves the old valid. | security; settings; operations | hole | stays: choice | The cluster port and the tools can now use TLS, and `MESH REVOKE` shuts out old certificates. [Certificates](certificates-never-expire.md) still never expire. |
| X79 | P9, P22 | A cell that is offered more than it can do refuses with `OVERLOAD` or `BEHIND`, and so do cells that forward to it. | interface; clients | outage; I | stays: interface | |
| S1 | | An import's resend after `UNCERTAIN` doubles stock within one run. | data-9 | wrong | mended | `NX` now assigns: [data-9](bugs/data-9-an-import-doubles-stock.md). `stock::of_concurrent_openings_the_latest_counts`. No test has that resend. |
| S2 | | An export's pages of one collection mix two states. | data-11 | wrong | stays: choice | True, and a part of X24. |
| S3 | | A forged round of 2^64 - 1 overflows. | guards-1 | crash, hole | mended | [S3](bugs/S3-a-forged-round.md). `trust::collection_goes_on_whatever_round` |
| S4 | | Knowledge in `Want`, `Transactions` and `Need` piles up. | guards-8 | hole | **open** | [guards-8](bugs/guards-8-floods-on-two-lanes.md) |
| S5 | | The queue of `Denied` has no bound. | guards-8 | hole | mended | A peer that takes no answers loses its link. `a_peer_may_fill_its_window_and_no_more` |
| S6 | | `Recall`, `Holdings` and `Probe` check no right. | guards-13 | hole | dismissed | They give no keys or values: [guards-13](bugs/guards-13-small-leaks.md). |
| S7 | | A log entry of over 4 GiB aborts the cell. | guards-13, storage-8 | crash | mended | Such a command is undone, and gets an error: [storage-10](bugs/storage-10-deleting-counters.md). `room::not_even_a_deletion_may_pass` |
| S8 | | Rank starves one of a ship's links too. | merges-4 | outage | mended | [merges-4](bugs/merges-4-a-backlog-behind-a-shared-tag.md). `a_backlog_ends_behind_another_link` |
| S9 | | The four homes of a moving slot can fall apart too. | merges-8 | wrong | mended | [merges-8](bugs/merges-8-a-working-link-that-syncs-nothing.md). `relays::four_homes_stay_connected`, which has no move. |
| S10 | | A slow line also makes other connections miss answered writes. | merges-12 | wrong | mended | [sessions-7](bugs/sessions-7-a-slow-probe-erases-witnesses.md). `witnesses::a_linked_home_that_is_slow_to_answer` |
| S11 | | Frames that merge after their link has ended are not in the bound on what a dark cell has. | mesh-1 | lost | dismissed | By the code. A dark or retired author's writes count by their actor: [mesh-1](bugs/mesh-1-longer-life-lost-to-the-keeper.md). Any other author answers the roll call, and its write reached the dark cells over a link or a courier file of some cell that answers, whose own bound has it. |
| S12 | | A replaced disk that is restored loses an unsent `PERSIST`. | mesh-1 | lost | mended | [mesh-1](bugs/mesh-1-longer-life-lost-to-the-keeper.md). `expiry::a_key_that_a_lost_replica_had` |
| S13 | | Uptime stands still while a machine sleeps. | mesh-4 | lost | mended | It is `CLOCK_BOOTTIME` now. No test suspends a machine. |
| S14 | | Restored voters strand a moved slot with no operator. | mesh-7 | outage | mended | [mesh-7](bugs/mesh-7-a-range-with-no-active-home.md). `comebacks::a_slot_whose_move_the_voters_have_forgotten` |
| S15 | | Homes that are all damaged cannot refill from holders. | mesh-7 | outage | mended | [ttools-12](bugs/ttools-12-damaged-homes-never-serve-again.md). `damaged_files::homes_that_are_all_damaged` |
| S16 | | `RETIRE` and `ADMIT`, or a recalled `HOLD`, stop a dark ship. | mesh-10, history-2 | outage | mended | [mesh-10](bugs/mesh-10-release-then-hold-stops-a-dark-ship.md), [history-2](bugs/history-2-an-admitted-ship-refuses-its-keys.md). `comebacks::a_field_cell_that_is_listed_anew`, which has no recall. |
| S17 | | `RESTOREVOTERS` is refused for good if the founders are gone but in the file. | mesh-12 | outage | stays: choice | One may have the data. The error says to take them out: [mesh-12](bugs/mesh-12-restorevoters-aborts.md). |
| S18 | | A salvage deletes old rows before the new store's name is synced. | power | lost | mended | `salvage.rs` syncs the name first. No test of it was found. |
| S19 | | A forwarded read that waits for its window holds up a held write. | sessions-9 | outage | **open** | Narrowed by [sessions-9](bugs/sessions-9-a-held-write-pays-for-a-link.md), which has the rest. |
| S20 | | A home forgets the wrong refused flight, so later requests overtake. | sessions | wrong | mended | `inbox.rs` drops the oldest. No test of it was found. |
| S21 | | With 4,096 requests held, a home takes no probe. | sessions | outage | stays: cost | Still true, but it is no longer taken for lost: [sessions-7](bugs/sessions-7-a-slow-probe-erases-witnesses.md). |
| S22 | | `FLUSHALL` says "not applied" after some deletions. | sessions | wrong | mended | [sessions-5a](bugs/sessions-5a-wait-ignores-flushall.md). No test of the failing step was found. |
| S23 | | Listings on a cluster port do not wait for the handover. | sessions | wrong | mended | [sessions-3](bugs/sessions-3-an-old-leader-answers.md). `leaders::a_leader_that_is_cut_off_stops` has `DBSIZE`. |
| S24 | | A depot that merges but does not serve makes no voids, and a merge goes on after a failed settling. | tokens-T5 | wrong | mended | [tokens-T5](bugs/tokens-T5-a-repeat-shows-during-a-merge.md). `receipts::a_home_that_cannot_settle_a_repeat_yet`, `faults::a_frame_is_put_off` |
| S25 | | A receipt that comes during a command is missed once it is stored. | tokens-T5 | wrong | dismissed | The command holds its shards from its look until it has filed, and a write-back's cut needs them all. So that receipt is still among the unstored notes. |
| S26 | | The suite's "all replicas" may be one, since some forward. | tokens-F1 | test | unsettled | A home of a split tag now serves itself: [traced-R4](bugs/traced-R4-a-home-forwards-held-writes.md). The suite still reads each listed replica without asking whether it forwards. |
| S27 | | The feed across an upgrade from 0.2.0. | tokens | | dismissed | It was read, and nothing was suspected. |
| S28 | | Some thousands of stranded keys end reading ahead at every small holder. | shortcuts-2 | outage | mended | [shortcuts-2](bugs/shortcuts-2-a-lost-ship-ends-reading-ahead.md). `ahead::a_cell_reads_ahead_again`. Their memory is [shortcuts-3](bugs/shortcuts-3-stranded-keys-overrun-memory.md). |
| S29 | | A salvage that fails half way deletes the old store, and takes any error for damage. | storage-4 | lost | mended | It keeps both stores, and only `Damaged` counts: [storage-4](bugs/storage-4-small-faults-empty-a-store.md). No test of the first was found. |
| S30 | | A salvage tears a `MULTI` unreported. | storage-7 | wrong | mended | [disk-5](bugs/disk-5-damage-tears-a-transaction-unlisted.md). `damaged_files::a_transaction_that_has_lost_a_value` |
| S31 | | A kill during a restore or a backup, or two processes on one folder, does harm. | storage | lost | dismissed | `power_loss::a_restore_that_the_power_cuts_off`, `bad_input::a_folder_in_use`. An unfinished backup is refused. |
| S32 | | A range whose replicas keep changing never ends a round of probes. | traced-R3 | outage | mended | It keeps its round: [traced-R3](bugs/traced-R3-a-rejoined-tag-is-refused.md), whose test has only a joined tag. |
| S33 | | A gap of under 5 s passes for unbroken time with the core. | history-6 | wrong | mended | [history-6](bugs/history-6-strict-just-after-a-link-comes-up.md). `words::strict_reads_wait_for_a_ship` |
| S34 | | An admitted depot syncs nothing until the map has changed twice more. | history-3 | wrong | mended | [history-3](bugs/history-3-an-admitted-depots-writes-stay-hidden.md). `comebacks::an_admitted_core_cell` |

### Those of 0.6.0

The last column comes from reading the manual and the bugs' files. Where it is empty, the row was not judged again.

| | takes from | exception | stated in | kind | now |
| --- | --- | --- | --- | --- | --- |
| X80 | P73, P75, P79 | There can be two winners at a field cell that holds the key (linked or not), under `MESH READS LOCAL`, when the leader is out of reach for 1.3 s, or when a new leader has waited that long. | deciding; README | wrong | Narrowed: after the upgrade a leader needs a [lease](deciding-in-one-place.md). The check grants two winners only after 3 s in which no path joined two running depots, or two were down. |
| X81 | P73, P125 | A restart, even a clean one, can give two winners (deciding-1). | README; deciding | wrong; KF | Mended by those leases. |
| X82 | P73, P77 | Where a slot's border cuts a Redis hash slot, leaders change with no wait. A command over several tags decides only for its first key. A plain write is not ordered with a decision. Increments, `JSON.SET NX`, `EXPIRE`'s options and `JSON.ARRPOP` do not decide. | deciding | wrong | Narrowed: work over [several tags](bugs/scripts-3-work-over-several-tags.md) decides for all. So does [`JSON.ARRPOP`](bugs/L3-two-depots-pop-one-element-of-a-document.md). |
| X83 | P76 | The asking home replies without the result on its disk if that takes over 0.8 s. | deciding | wrong | [Open](bugs/X83-an-asking-home-replies-without-the-result.md). The contract has that home save the result before it replies. |
| X84 | P84 | `WATCH` misses a change that was taken back, if the key has left the cache. Collection can trip it for nothing. | scripts | wrong | A change that was taken back now trips it. So may the key's leaving the cache, which is [open](weakened-promises.md). |
| X85 | P74, P81 | Messages are lost in any fault, and none is kept for a dark cell. `PUBLISH` counts only this cell's subscribers. Scripts are forgotten at a restart. | scripts | lost (messages) | Narrowed: a [restart](bugs/wclients-6-a-restarted-cell-drops-its-first-messages.md) or a [new uplink](bugs/wclients-7-a-new-uplink-loses-queued-messages.md) gets recent messages again. |
| X86 | P70, P89 | `XREAD` and `XRANGE` readers never see late entries. A trim spares them for at most the horizon, and not at all with no group. | queues | lost | The contract's. |
| X87 | P70, P89 | Once, after a restart and a merge, `XTRIM` may have removed late entries that a group had not been given (queues-1). | README | lost; KF | Mended: a trim spares a late entry until each group has acknowledged it. |
| X88 | P70, P71, P86, P92 | Cells that are apart may both be given an entry or element. `entries-added`, `entries-read` and `idle` can be off. Another pop can come before a waiter. An exported group can be given entries again. | queues; import-export | wrong | |
| X89 | P72, P98 | Behind a backlog a default query lacks what has not merged, with no bound of 60 s. One that waits for a frozen depot can get `ERR` (queries-1). `num_docs` can be nil. | queries; known-issues | wrong, outage | A query that spent its time waiting now gets `BEHIND`. |
| X90 | P67, P105 | A dark cell keeps its last users. A restored or wiped one has old users until it links. After all voters are restored, a change signed by a since retired depot counts only at ships. `off` and a removed password leave open connections. | security | hole | Narrowed: [known-20](bugs/known-20-a-removed-user-comes-back.md). |
| X91 | P54, P55, P68 | `SCAN` and `KEYS` name all keys. A field cell can write to every range that it ever held. With no password it can use every key. Writes of 0.5.1 have no voucher. A stolen core cell can write any courier file. `renew` keeps `courier.key`. | security; known-issues | hole | Open in part: [known-18](bugs/known-18-a-released-range-can-be-written.md), [known-19](bugs/known-19-claims-that-need-no-voucher.md). |
| X92 | P67 | After a password roll, a field cell's old connection is refused forwarded keys once the link has broken. | security | outage | Open: [rights-6](bugs/found-rights-6-messages-after-a-password-roll.md). |
| X93 | P125, P22 | While slots move, a clean restart can give reads `BEHIND` (check-17). A last home's keys get `NOREPLICA`. A token's repeat gets `UNCERTAIN`. A pipeline with a gap of 2 s is cut. | known-issues; guarantees; settings | outage; KF (first) | Narrowed to [check-18](bugs/check-18-the-check-with-messages-and-leaders.md). See also [wcore-6](bugs/found-wcore-6-a-clean-stop-keeps-a-large-write.md). |
| X94 | P127, P128 | A slow depot's own clients wait. Writes that waited for a hanging disk get `UNCERTAIN`, as do forwarded ones after 0.75 s of silence (overload-2). Connections that saw a dead depot's last change are closed. | guarantees; known-issues | outage | Some bound on silence must stay: [overload-2](bugs/overload-2-uncertain-with-no-link-lost.md). Of two homes, a slow one stops decisions, which is open: [tdecide-6](bugs/found-tdecide-6-a-slow-second-home-stops-decisions.md). |
| X95 | P64, P18, P123 | In a flood, replies and refusals take 5 to 10 s (overload-1, overload-3). A command that has begun is not cut short. A write forwarded to an overloaded home can get `UNCERTAIN`. | known-issues; guarantees | outage; KF | Open. |
| X96 | P9 | A restarted depot or ship can refuse or forward writes to its own keys (start-1, start-2, check-11). So can a cluster port after a leader's death (tsess-4). A large key waits 2 to 14 s while it merges (whole-1). | known-issues; guarantees 5 | outage; KF | [start-1](bugs/start-1-a-depot-goes-on-forwarding-its-own-keys.md) is mended. The others are open. |
| X97 | P3, P16, P17 | A write is in reach only by links that may carry its range. A link that was down for 4 s counts only once word of its return can have come. A field cell whose word is 80 s late is disconnected, and counts as dark. | CHANGELOG; reading-ahead | wrong; narrowed in 0.6.0 | The first is the contract's, the second cannot be mended, and the third is [open](weakened-promises.md). |
| X98 | P1, P49 | A commit is one sync. If power fails and both copies of the last block read as zeros or old content, that passes for a torn write. | CHANGELOG; storage | lost; narrowed in 0.6.0 | Mended: [known-12](bugs/known-12-a-lost-last-block-is-not-reported.md). |
| X99 | P136 | Damage to both copies of the last block, of two in a row, or of one with over 1 MiB of notes loses the log from there, up to 10 s of writes. | storage | lost | Narrowed: [storage-6](bugs/storage-6-a-bad-log-block.md). |
| X100 | P62, P119 | `undelete` brings back rightly deleted keys too. It leaves stock, unmerged keys and keys that end in parts. A large collection comes back in parts that readers see, and a cut-off run leaves it short. | operations | wrong | Narrowed: a second run finishes the key. [Other cases](undelete.md) are open. |
| X101 | P116, P118 | A backup is unencrypted, and covers only its cell's slots. A damaged one is used if there is no other. A restore undoes no later write. An export cut at a row's end looks whole. | operations; import-export | lost | Narrowed: a cut export is [refused](bugs/wops-5-an-export-cut-before-its-first-row.md). |
| X102 | P121, P13 | 0.6.0 does not link to 0.5, so the core is upgraded together. Users that only a field cell's file had are gone. A token from 0.3.0 can count twice for 7 days. | CHANGELOG | outage, wrong | |
| X103 | P35, P29 | A life that overlaps three windows of a dark cell's rate limit counts the earlier ones. A token's `STOCK.ADD` that ran at two cells can overdraw. A fast clock set right in the dark expires keys early. | guarantees; merging; stock | wrong, lost | The first two cannot be mended. The third is [open in part](weakened-promises.md). |
| X104 | P66, P33, P131, P31 | A lagging full replica gets no deletions, and its subscribers hear nothing (uclients-6). A forwarded write can get `MISCONF` (disks-1). A move can wait for one slow home (fills-1). A take in a transaction can be wrongly `SHORT` (uvalues-4). | storage; known-issues | outage; KF | Open in part. |
| X105 | P53, P139 | No cluster has run with the brief's data. 280 cells rode out a blackout only at a hundredth of the peak. No move of over 400 MB was timed, and no query over 100,000 documents. | README; sizing; queries | not shown | |
| X106 | P142, P143, P147 | RQ fails on six depots. Libraries need a tag. An ended session can come back from a dark cell. An AOF's other databases overwrite keys. The ARM build, the image, Docker, Kubernetes and go-redis 9 were not tried. | libraries; installing; resending | not shown | RQ works with a tag, but for [causes-1](bugs/causes-1-jobs-that-a-pop-does-not-wait-for.md). |

## Why these cannot be mended

**A write whose only disk is destroyed (X14).** A dark cell must acknowledge writes, and its own disk is the only place that it can reach. If that goes before a link returns, no byte anywhere depends on the write.
A client that needs more can wait for copies with `WAIT`.

**A resend with no token (X26).** A client that sends `INCR k` again on a new connection gives the cell the same bytes as a second client with an increment of its own. The right sums differ.
[sessions-14](bugs/sessions-14-a-late-reply-is-sent-again.md) has the whole argument.

**An old disk that reaches nobody (X37).** A snapshot has the same bytes as a disk that was stopped at that moment, and a dark cell must serve after a restart. A copy that the cell recognises still does not say whether
anything came after it. Refusing it would shut a restored ship for its whole blackout.

**A forgotten token (X27, X30).** If no cell in reach has a trace of the first run, a repeat looks like a new token, and a new one must be taken. So the write runs, and its reply cannot be the first one.
[The runs meet later](repeated-tokens.md). An increment can then be taken back, since it commutes with what followed. Other writes do not, so they are listed as conflicts.

**A decision that no cell in reach has (X25, X77).** Restored voters, or a stolen cell's dark neighbour, have the same disks and messages whether or not a `RETIRE` was made out of their reach. If none was, they must go on syncing with that cell.
