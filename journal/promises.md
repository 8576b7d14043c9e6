# What is promised, and what checks it

The list was drawn up afresh for 0.3.0 from the requirements, the contract and the docs, without reading the product's
code, and then compared with the fault suite. *Suite* means a check of every recorded request under load and faults. Bold
marks what the suite did not check before 0.3.0. A name with `::` is a test on real cells, which tries one case.

| promise | checked by |
| --- | --- |
| A saved write survives kills, restarts, pauses, cuts, splits, moves and drains | suite `saved_writes_survive` |
| **It survives the runbook for removing a depot, on a slow link** | suite, fault `removal`; `leaving::` |
| It survives power loss, since the reply follows the sync | the suite with `--against`, on machines with slow disks |
| After `WAIT 1` it survives the loss of one disk, **whichever connection asked** | suite `saved_writes_survive`; `waiting::` for restarts |
| `RETIRE` refuses a cell with unsent writes, and a forced loss shows in `lost_writes` | `leaving::` |
| All replicas give one value within 60 s, and it is the merge of the saved writes. They agree on deadlines and conflicts | suite `replicas_agree`; `merge_table::` for each rule |
| A removal or an expiry stays. An assignment to a counter takes the increments that it saw, and no others | suite `removals_stay` |
| **A longer life keeps the old data, and what was added past the old deadline** | suite, fault `longer-lives`; `longer_lives::` |
| An increment of any kind counts once, **also for clients that time out at 3 or 5 s and send it again** | suite `increments_count_once`; `make clients` |
| `MESH ONCE` applies once across crashes, moves, lost disks **and restores in the dark**. A repeat gets the first reply | the same, and `repeats_get_the_first_reply` |
| A token belongs to its user and its command. A rerun that is no increment shows as a conflict | `tokens::` |
| A session sees its writes, and never an older state than it has read, in every read mode | suite `sessions_see_their_past` |
| It sees the answered writes of the cell's other connections | suite `pools_see_answered_writes` |
| A pipeline's commands on one key run in order | suite `pipelines_run_in_order` |
| `MULTI` is whole at the cell that runs it, **and works on one tag however that was split** | suite `transactions_are_whole`, `errors_are_truthful` |
| A dark cell serves all that it holds, also after a restart. No write to a held key is refused | suite `held_keys_are_served` |
| A refused write is not applied, and an uncertain one at most once | suite `refused_means_not_applied` |
| `NOREPLICA` and `UNCERTAIN` are said only when something was lost or out of reach, **and a move refuses nothing** | suite `errors_are_truthful`, `moves_refuse_nothing` |
| **Each `MERGED` read shows what has been in reach for 60 s, and each `STRICT` one for 5 s a link**, or it is `BEHIND` | suite `reads_are_fresh` |
| Every request is answered with a reply that the manual allows, **within 4 s** | suite `requests_are_answered`, `replies_make_sense`, `replies_come_in_time` |
| A write that waits when its client hangs up never starts | `deadlines::` |
| **Two seconds after a home dies, pools are served again** | suite `pools_outlive_a_home` |
| An empty or old disk catches up before it answers, and never says "no such key" for want of data | suite: each read owes all that replicas last agreed on; `disks::` |
| An empty or old disk does not vote | `an_old_disk_does_not_help_to_a_majority` |
| All of this holds in large collections. Counts and scans agree with the data | suite `listings_are_complete` |
| A listing does not wait for a backlog, and a strict one is complete or refused | `read_modes::` |
| A subscriber **at any cell** hears of each change **to any key**, or is closed | suite `subscribers_hear_of_changes` |
| **A consumer of `MESH CHANGES` ends equal to the store** | suite `followers_end_equal`; `changes::` |
| Collection changes no answer | the suite runs with a horizon of 2 or 30 s |
| A cell that is retired and admitted within the horizon loses nothing, and a courier's file does no harm | suite, as faults |
| **Stock is never issued twice** | suite `stock_is_issued_once`; `stock::`, and a seeded model in `crates/core/mesh` |
| Every linked core cell gives the same `MESH FLEET` | `fleet::` |
| Commands reply as Redis does | public cases, at a core and at a field cell |
| A full or damaged disk refuses clearly and loses no saved write that another cell has | `bad_disks::` |
| Wrong clocks lose nothing | `clocks::` |
| A copy older than the horizon doubles nothing, and lists what may be off | the simulator and the scenarios |
| Backups, courier files, imports and exports are whole or fail, and are harmless twice | `operations::`, `transfer::`; the suite restores backups made under load |
| A stolen field cell gets only its ranges, and no peer can pass a cell's memory budget | `stolen::`, `peers::` |
| What 0.1.0 and 0.2.0 stored opens whole | `releases::` |

The suite does not check which values `MESH CONFLICTS` lists, the order of `MESH PRIORITY`, that a write to a held key
never waits on a link for less than 4 s, or that a forwarded transaction is whole to a concurrent reader. It judges the
freshness of reads only while all cells are linked, and strict reads only from 10 s after a return.

## How the checks for 0.3.0 were built

| problem | options | chosen |
| --- | --- | --- |
| What was in reach of a read? | Follow every link's state through a storm, which the cells judge by their own timers. Or judge only rounds with one fault. | One fault to a round. A wrong guess about a link would either excuse a stale read or blame a right one. |
| How many links are on a write's way? | One between homes and one for each end in the field. Or the longest usual way: through the slot's first home to another, and on to the reader's cell. | The longest, so 15 s, or 20 s for a field cell's write. The first flagged reads that were 5 to 13 s behind, and a client cannot tell which homes they used. |
| A late reply on a crowded machine stopped the run, and hid later wrong answers | Drop the limit, or go on. | Promises about time fail the run and let it go on. |
| A stock client's resend has no token, and the record has one mark for each write | Give each try a mark, which is not what clients do. Or send the same increment again, which base 4 shows. | The same increment, unless its cell was paused or killed: a double there is documented. |
| New rounds would change what old seeds do | Mix them in, or append them. | They come after the first six, and only if they are enabled. |

These checks were wrong at first, and were changed:

- A token that ran again after a restore keeps its second reply, and a document that it made again outlives its removal.
- A repeat of a token whose home is dead is rightly `UNCERTAIN`.
- A backlog outlasts the moment at which its link gets its speed back.
- A retirement that timed out at a cut-off cell took effect after the suite's last `ADMIT`. It now admits through every core cell.

## What the runs for 0.3.0 found

Most runs shared a machine with five times more work than cores, which hid the causes of late replies. Runs on machines of
their own told those apart. The [results](figures-before-0.6.0.md#the-fault-suite) list what is still open.

| finding | outcome |
| --- | --- |
| A write to a held key was refused after its cell was paused. | Fixed: the pause had used up its deadline. |
| A transaction on one tag got `CROSSSLOT` at a ship that was refilling. | Fixed. |
| With only splits and moves, a few requests got `BEHIND` after 2.6 s. | Fixed: what a session needed lay two homes away. |
| Replies came after two to six times 2.6 s, or only when a cut ended. Stock clients then sent increments again, which counted twice. | Three causes were fixed: what a `WAIT` had left unanswered, writers held back with no deadline, and a session that waited for the map to make a tag whole. The last was first blamed on restarts; every case turned out to lack a majority of voters. Its seed went from passing 1 run in 6 to all of the 10 that followed. Some late replies remain. |
| After a restore in the dark, a token's increment showed twice for a moment, and once for good. | Fixed by reading: a receipt was filed after its write could be sent, and a range served before its repeats were settled. |
| Default reads lacked a ship's dark writes 61 to 80 s after its return, and others were refused too early. | Three causes were fixed: a cell took its own stall for a dark link, a new home did not learn a backlog's age, and it served before it knew its goals. Stale reads remain when slots move and depots are short of CPU. |
| Depots used one or two cores each for 1,000 requests a second behind a backlog. Reading journals took 37% of that, half of it for an estimate. | Both were made cheaper. The suite still fills 8 cores, where that of 0.2.0, with fewer clients, fitted in 4. |
| A consumer of `MESH CHANGES` kept a write that was then lost with its disk. | Not fixed then, and the check left out such keys. It no longer does. |
| In the simulator, a session's write passed its own earlier one, and a loss that was found late ended a newer session. | Fixed. Each took a few hundred fresh seeds. |

The runbooks were followed with every cell behind 2 Mbit/s and 100 ms, by a script that is not kept: adding a cell, holds,
moves, a new password, a drain with 15 MB unsent (75 s), the upgrade from 0.2.0, new and copied disks, a retired ship that
returns, lost voters and homes, backups with an export, and couriers. None lost a key. Full and damaged disks, a change of
address and the systemd steps were not tried.

## Did the changes for 0.3.0 weaken a test?

| change | verdict |
| --- | --- |
| An old disk behind an 800 ms link was first shown that link | Weaker, and it hid old answers. The wait was lengthened, and the test put back. |
| Other connections' writes to a held key waited for a recalled token or a returning home | Weaker, and against the contract. Both tests demand an answer at once again. |
| `reads_ahead_show_just_what_was_fetched` got a strict bound six times as long | Not accepted, since it had seemed to hang with the old one. It was only slow, and has its old timing again. |
| Tests of the old reading ahead were replaced by tests of the bounds | As strict for the new contract. The cases of a ship between two homes went from ten to one, and that is where stale reads remain. |
| `caught_up` may stay true for 2 s after a last write that has not left | Weaker, by design. `level` is the exact test, and the harness uses it. |
| Sessions that saw a lost home's write are closed, not refused. Waits of 9.5 s became the deadline. Listings do not wait | As strict for the new contract. |
| A token is taken after a restore; concurrent `JSON.MERGE`s keep both sides; a longer life keeps old data; an emptied document is deleted | As strict: the same steps, with the new rule's exact result. |
| The simulator does not call a spell idle if the map changed, and lets a closed connection have requests that never run | As strict: the limits are the same, and the second also checks the counters. |
| A stock test cuts a link by black hole instead of a stall | As strict: the same values, and the stall has a test of its own. |
| Three tests wait for the state that they start from; the checkers' clients use TCP keepalive | As strict: no fault or assertion changed. |
| The courier's round trip packs `--changes` | As strict. Other tests pack whole files. |
| Tests of array inserts, subscribers, the page and large values | Stricter. A subscriber now falls behind after five keys instead of three, since the bound counts events. |
| An export at a field cell need not name other dark ships | Weaker than first written. It is a limit, and the export says so. |
| Four new limits on bytes or work were widened after they were first measured | They count costs and guard no answer. The courier's went from a tenth to a quarter. |
| The suite's short runs add 16 s to the limit on replies | As strict as before, when it was 20 s. The 4 s are checked only in full runs. |

# The second check of 0.3.0

The list above was drawn up again from the same sources. These promises were new, or had no independent check. *Script* means
redis-py clients on 5 core and 3 field cells, with every link through a relay. The scripts are not kept.

| promise | checked by |
| --- | --- |
| A cluster client is led to a home, a move refuses and doubles nothing, and it sees every answered write | script: 16 `RedisCluster` clients read each counter back, on either of two connection pools; `cluster_clients::` |
| With `MESH ONCE` its increments count once when leaders are killed, paused or cut off. A read lacks only what the failed leader alone has | script, with the function from the docs |
| A consumer of `MESH CHANGES` ends equal to the store after a lost disk | suite, now with no exempt keys; script: a consumer at each of the 8 cells, and a cell that is cut off, written to, and then wiped or restored |
| Each such disk is in `lost_disks` at every core cell until `MESH ACCEPTLOSS`, and `WAIT` then confirms again. No write that it confirmed is lost | the same script; `leaving::`, `waiting::` |
| Stock is not overdrawn after a lost or retired home, and all that is left can be taken | suite; the same script, also with a home whose takes only one ship has; `stock::` for `RECLAIM` |
| A reply comes within 4 s | suite; the scripts time each request |
| A value larger than a cell's memory reaches it | script: 100 MB into cells of 64 MiB, under kills, cuts and moves |
| `OOM` changes nothing | script: `COPY` and `RENAME` of 150,000 counters, local and forwarded |
| Reads behind a backlog keep their bounds while slots move | suite, `--only long-backlog,move,split` |

Still unchecked under load: that `lost_writes` names every torn transaction, `STOCK.RECLAIM`, cluster clients other than redis-py, and
the manual's 2.9 s, since the suite's limit is 4 s. The suite's `WAIT` check does not span rounds, because each begins with `ACCEPTLOSS`.

## The runs before the last

Each had an 8-core virtual machine to itself. A seed that failed was run again only on a build with a fix for it.

| build | passed | failed |
| --- | --- | --- |
| 3bf46ae | 13 of 16, with seeds 29372, 7115 and 2935, which had failed before | seeds 1 and 6348 (A); 51009 for 10 minutes (B) |
| 283d784 | 4 of 8 | 52001 and 52003 (A); 52006 for 9 minutes (A, B); 52007 with two copies (A, C) |
| d132f28 | 7 of 12, with 1, 6348, 52001 and 52003 | 53001 (A); 53003 (D); 51009 and 52006 (E); 29372 (F) |
| ca80da1 | 5 of 7 | 54006 (D); 52007 (E) |
| 9d17fd2 | 3 of 3 | |
| 6fcf3c9 | 1 of 4, all `long-backlog,move,split` | 29372 (G); 56001 and 56003 (F) |
| 874e445 | 9 of 10. Five more runs were stopped unfinished, when another fix came | 2935 (H) |

| | finding | outcome |
| --- | --- | --- |
| A | With only changes of the map, 3 to 36 requests got `BEHIND`. It was always the fifth round, after those with lost disks. | Homes lagged each other by over 2.6 s. Three fixes to routes and holds left it in 1 run of 6. Then the lag was traced, as for D. |
| B | Default reads were refused 47 to 52 s after a backlog's first write. The manual had allowed 44 s, and the suite 55. | The product was changed, and the check was not: a cell now dates its writes every second. |
| C | Ships refused reads of held keys from 9 to 43 s after a drained depot had been stopped. | Not traced. That seed passed on the last build. |
| D | A restored depot served, but was not `caught_up` after 60 s of load. | A starved receiver merged one small batch for each turn. Fixed in d4bc132. |
| E | `drain --wait` did not end in 8 minutes, late in a long run. On a fresh cluster it takes under 2. | Still open: 51009 failed so on the last build too. |
| F | Default reads at a returning ship lacked writes of 65 to 77 s before. | Two causes, fixed in a3b8360 and ed74d7e. Most runs passed before the fixes too, so the two that passed since say little. |
| G | One write to a held key at a linked ship got `BEHIND` after 2.9 s. | Not traced. |
| H | A session at a ship read a string, and 150 ms later the value that it had replaced. Two partitions had just ended, and a depot had just been retired. | Not traced. |

None of these showed a lost write, a doubled increment or replicas that stayed apart, but those with D or E ended before their last round was checked. Power loss passed on 6f00274, with 194,163 saved writes.

The scripts passed 12 runs of 14. The other two failed by a mistake in the script, which waited for `level` while its load ran; their
checks of data passed. Merging and reading the value of 100 MB took a cell to 563 MiB, which is more than the three times that the manual gives.

The ten runbooks passed behind 2 Mbit/s and 100 ms, with `ACCEPTLOSS` after a new, copied and restored disk. Of the 28 public cases,
`deleted_counters_linger` failed, because `DEL` of 500,000 counters got `OOM`. A deletion is now never refused.

## The last runs

They were of ed74d7e, the last commit that changes a cell, and are in [the docs](figures-before-0.6.0.md#the-fault-suite). Three of their four failures had
not shown in 60 earlier runs, so more rare ones are likely. The known failures there also list G, H, and what the authors' own runs left open.

| beside the suite | result |
| --- | --- |
| the ten runbooks, and all 28 public cases | passed |
| 9 lost disks, with 8 consumers, stock and `WAIT` | passed |
| cluster clients under moves: 60,611 rounds of writes | passed |
| cluster clients under kills, pauses and cuts: 80,969 increments | Each counted once. One read lacked one, 5.2 s after a killed home was back and while another was paused. The script excuses 5 s. |
| 100 MB into cells of 64 MiB | passed, with a peak of 490 MiB. `DEL` now works, so only the earlier runs show that `OOM` changed nothing. |

## Did these changes weaken a test?

| change | verdict |
| --- | --- |
| The scenarios, and the tests of meshes, links and sessions, run in the simulator's world | As strict. Their assertions, limits and seeds are the same, and the old and new oracles were compared rule by rule. Meshes now move real data. A link's message can arrive 5 ms sooner, and seeds have other histories. |
| The network's tests use the harness's relay | As strict: the same stalls and events. |
| The suite's consumers have no exempt keys, its stock may never go below zero, and its short runs have no `--slack` | Stricter. |
| Each round of the suite begins with `ACCEPTLOSS` | As strict. Without it, `WAIT` would confirm nothing and so promise nothing. |
| The simulator's backlogs have more moves and reads, and delayed fetches. The stock model spares no home | Stricter. |
| The simulator calls a link stalled after 750 ms instead of 500 | As strict: forwarding's own 250 ms moved into the link. |
| The planted drop before a handover is caught with `removal`, not with ordinary rounds | Weaker as a test of the suite: nothing shows any more that ordinary rounds catch it. Tried once by hand, they still did, in round 7. |
| A transaction at a stalled disk gets an error at the deadline, where it used to wait | Weaker, by design: a write to a held key can now be refused. The guarantees did not say so, and now do. |
| A stalled home is given up within 50 ms of the stall's report, not 300 | As strict: the report comes 250 ms later. |
| `WAIT` counts a lost write until its loss is accepted, not for a while. Two core cells keep their last agreed time. A value beyond memory arrives | As strict for the new contracts. The old tests asserted the faults. |
| Torn transactions moved to `tearing::` | Stricter: the same two cases, and two more. A depot's transaction over several slots may tear, and must be reported. |
| Tests of the fleet and of `verify` lost a wait, and an export must name dark cells | Stricter. |
| A falsely matching block is made with random bytes | As strict: the same assertion, which the old bytes could reach only for some hash seeds. |
| A repeated outbox leaves two cuts, not one | As strict: the same values. The count is a cost. |
| Two new tests of handovers got other timings, one in place of 14 | Accepted. Their old forms passed on the build that changed them too. |
| The drill's checks reconnect and try again | Weaker at first, since a retry dropped the wrong values already found. That was mended. A closed connection or a refusal no longer fails the check. |
| The new tests of the storm became smaller, the cluster clients' test follows `MOVED` for longer, and the `OOM` test was split in two | They replace nothing older. The last has the same memory limit, but deletes its expired hash without 200 MB of strings beside it. |
| A broken connection of the suite's large values is a breach, and the round goes on | As strict: the run still fails. |
| The cost of adding to a large set is compared side by side | As strict: the same factor of 3. |

# The check of 0.2.0

## Tried once, with scripts that are not kept

They ran on builds from before the release, without link-time optimisation.

| trial | result |
| --- | --- |
| Sessions with keys of their own sent about 65 forms of command beside the suite's faults, and again to one calm cell. With one writer, every reply must be the same. | Three of the first 414,000 differed, all by the overtaken transaction below. None in 600,000 after its fix. |
| All cells sent those commands to shared keys, and 740,000 increments with tokens to hot ones. | Replicas agreed, totals fit the replies, and ranks and counts matched listings. |
| Writes to held keys were timed meanwhile. | Of 8,400 pipelines, only two took over 1.5 s, in the check at a start. |
| Field cells were polled for `caught_up` and for writes that had five copies. | Never true while one of over 6 s before was missing. |
| A tag ran one `MULTI` and then took all the load for 50 s, also after a kill. | It stayed whole. With no `MULTI` it was cut in four. |
| A cluster of 0.1.0 was killed with a cell dark and a slot moving, and started as 0.2.0. | Every key and token was right, in three runs. |
| A ranked list and a hash of 300,000 members, in cells of 64 MiB under kills and moves. | Equal to a model at every cell. |

## How the new checks were built

| problem | options | chosen |
| --- | --- | --- |
| The checker looks at one key at a time, and a transaction spans several | Relate any two transactions: readers seldom hit two keys of one writer, and removals excuse most differences. Or keep pairs of keys for the purpose. | Pairs, with other commands between the two to widen the gap. |
| Marks allow 24 writes to a key | A second checker for large keys, or a "key" that is 24 members of a shared one. | The second, so every promise applies unchanged. A scan after each round covers the other members. |
| A reset has no mark of its own | A large value above all marks, which a score cannot hold exactly for long. Or let it assign 1, the mark of element 0. | 1. Two resets that added up show as a doubled mark. |
| `stale_reads` is a sum, so no single read is known to be counted | Stop the load and read one key at a time, or compare totals. | Totals, under load. Strict sessions beside them give the exact check. |
| A retry only tested tokens if a kill fell on the request: 9 in 51 s | Send answered requests again too. The cell cannot know that its reply arrived. | That: 2,269 in the same run. |

## Each check has fired

| check | bug | found |
| --- | --- | --- |
| `reads_are_right_or_counted` | real, in 0.1.0: strict reads lacked writes 13 s after the link returned | in the first round |
| `increments_count_once`, `repeats_get_the_first_reply` | real, in 0.1.0: a token was forgotten by a restore | at the first restore |
| `subscribers_hear_of_changes` | real, twice: see below | in the first round, and in 3 runs of 19 |
| `errors_are_truthful` | real: see below | in the first calm round |
| `pipelines_run_in_order` | only on the records in its unit test. The real bug that it was written for was fixed first | |
| the tally of stale default reads | planted: `stale_reads` never rose | in the first round |
| `transactions_are_whole` | planted: a transaction's last write ran 1 ms early | in the second round |
| `removals_stay` on counters | planted: no cut on another writer's run | within 40 s |
| large collections | planted: the rank index kept one removed member in seven | in the first round or two |
| `listings_are_complete` | planted: `SCAN` skipped one key in a hundred | at the end of the run |
| `requests_are_answered` | planted: one transaction slept for 25 s | in the first round |

These bugs were planted for these runs only, and are not in the code.

## What the runs found

| finding | outcome |
| --- | --- |
| After a wipe, and after all replicas had agreed, up to 22 of some thousand old tokens ran again. Four of four runs with two copies. | Receipts had gone only to homes. They now go to holders and couriers too. |
| A wiped field cell refilled from the home that lacked its last writes, and repeats doubled them. | The check was first narrowed to repeats after agreement, since the docs named this limit. That was the wrong way round: the cell now refuses tokens until it has every home's receipts, and the check is whole again. |
| Strict reads lacked a ship's dark writes while its slot moved. Once in 35 backlogs at the usual rate, and in most runs at twice that rate on 4 cores. | Announcements now name the ships that a new home waits for. Too little CPU is the best way to find such races. |
| Strict reads lacked another core cell's write of 11 to 18 s before, mostly with too little CPU and after a drain. | The docs allowed 30 s there, and the check kept demanding 10. Links now announce after 4 s, and a read that the router runs at its own cell fetches too. No failure in the 43 backlogs since, which is too few to call it gone. |
| A restored cell served, but did not say `caught_up` in 60 s of load. Mostly with 5 s rounds, and on a crowded machine. | A sender that waited for its turn fell off history and swept for ever, and the test of a link that keeps up could stick. Both are fixed, and it is still open: seed 2935 now fails in round 26. Its runs of 270 s passed only because they ended before round 20. |
| A field cell refused held keys after 3 s: in a calm round, while it unpacked a courier's file, and after a pause. | A field cell now never leaves its own replica, and a write that went by way of the router outwaits the cell's own disk. |
| A forwarded transaction that only reads and has a token showed the next write of its pipeline, 129 times in 1,500, with no fault. | Fixed. The checker had allowed any write that was sent before the reply came, so it could not have seen this. |
| `WAIT` after a repeat on a new connection counted copies that did not exist. | Fixed. The first fix made repeats `UNCERTAIN` after a move, which the suite had always allowed; `errors_are_truthful` caught it. |
| A subscriber missed what merged before a restarted cell served, and a `DEL` that a concurrent increment outlived. | Both are announced now. |
| A strict read at a slot's new home lacked a ship's dark write, 11 s after its return. Once, on a crowded machine. | Two holes were found and fixed, each with a test. That either was the cause is an inference from timing. |
| In the simulator, a cell with a full disk kept a range for ever, and a field cell panicked over a question for a home whose link had gone. | Both are fixed. They took 5,000 and 3,000 fresh seeds. |
| A cell that was retired for longer than a horizon of 2 s set a deadline, and the number outlived it. | Allowed: in a trial on an old copy, `MESH CONFLICTS` lists the amount. The suite retires cells only under a longer horizon. |
| A pipeline got no reply for 28 s, once in about 60 runs. The same had been seen once before 0.2.0, with nothing logged. | Its session's write had gone with a wiped disk, so it was owed `TRYAGAIN` after four round trips. One link had been opened across the end of a cut, and sessions kept the 3.5 s of that handshake as its round trip. The first guess, that each command waits 3 s in turn, did not survive a trial. |

## Did earlier changes weaken a test?

| change | verdict |
| --- | --- |
| The scenario oracle excuses a lost write only once its leaver has asked to be removed | Stricter: it also compares the whole range, not one key. |
| A copy of the in-memory disk leaves out unflushed rows | As strict. Opening a disk dropped them already. |
| The drill's `--direct` | As strict. Dark cells still go through the relay, and only their links make the floor. |
| The read-ahead fault test ran 8 seeds in place of 60 | Weaker, and it hid a fault: at seed 11 idle links were never silent. |
| `cellmesh bench` waits for a preload to merge | As strict. The wait comes before the measured part, and every key is still read back. |
| The simulator's known case for a snapshot after a drop was dropped | It passed without the fix. `no_snapshot_lies_before_a_drop` holds that. |
| The suite got long lives, large deleted keys, and repeats in rounds that lose a disk | Stricter. |
| The drill's oracle goes by measured clocks | The same on one machine. On several it is wider only by the measured spread, and only for linked cells. |
| Two tests of links wait for the core's side, since a field cell no longer waits for its welcome | As strict: the same events in the same order. |
| A transaction that reads and writes behind a backlog may no longer get `TRYAGAIN` in its test | Stricter. |
| The planted bugs' tests take `removals_stay` as a sign of a lost write | As strict: a removal is a write, and the run must still fail. |

## Three late changes to tests of 0.3.0

These were read after the last check, and not by their author.

| change | verdict |
| --- | --- |
| A broken connection of the suite's large values is a breach, and the round goes on | As strict: the run still fails, and now also checks for losses. The new path has not been seen to run. |
| The set of a million is compared with a small one side by side, each with its write-back | The same sizes and limit. The backup that forces the write-back adds a little to both sides. It still counts processor ticks. |
| `RENAME` replaces `DEL` among the commands that get `OOM` | Weaker, by design: `DEL` is no longer refused, and no test bounds its memory. |
