# tests-3: the simulator failed 7 of 26,000 fresh seeds

**Found by** the list of known bugs of 0.3.0.

**How it showed.** In three seeds rounds never ended, in one a repeat showed twice, in two a last read got `BEHIND`, and in one a session was ended.

**Cause.** The first three fit mesh-13, and the fourth tokens-T3. The two refusals were on links too thin to merge in time. The last came from a jump of three days while requests were in flight.

**Fix.** Those of mesh-13 and tokens-T3. All seven seeds now pass, but other fixes have changed their timing, so that alone proves little. The last three were not traced further.

**Test.** Seed 77003439 is a known case of the simulator.

**Cost.** None.

## Later seeds

20,000 fresh seeds from 131,000,000 ran on 875f03a, and 6 failed. Two of those still failed on later code, and were traced. The timing of the other four had changed, so they could not be.

| seed | cause | fix | test |
| --- | --- | --- | --- |
| 131019915, a stale `STRICT` read | A ship turned to a new home, which restarted at once. The old home still knew of the backlog, but had left the range, and told nobody. | A goal that has just left a field cell's link is told to every core cell that holds the range. | `words::a_ships_last_home_tells_of_its_backlog_if_the_next_restarts_as_it_takes_over` |
| 131007018, rounds that never end | Expired keys are kept for the horizon after a retirement. The keeper went on calling the roll for them, ever more seldom. | It calls again when that time is over. | `expiry::no_roll_is_called_for_a_key_that_is_kept_for_a_lost_replica` |
| 27002119 of 09a0f18, a stale `MERGED` read | A depot with a full disk could ask no link what was in reach, so it knew no ages. A peer came back after a short gap, and their new link's grace let it answer. | Such a cell counts a link's age across short gaps. | `words::a_short_gap_gives_no_new_minute_to_a_cell_that_could_not_ask_what_is_in_reach` |
| 151 of 09b8832, a stale `MERGED` read | A ship with a full disk made its list of changed keys from a store that was behind its log, and passed its home's list on with it. That left out what the ship had confirmed, so neither named a removed key. | A list needs a snapshot that has all that the cell had published. | `words::a_home_whose_store_is_behind_on_a_full_disk_passes_on_no_list` |

The first two run as tests too.

A known case gave a stale `STRICT` read in one of its timings, and there the check was wrong. It counted one link between two replicas that had an idle link, though their writes went over two others. It now counts the
way that syncs the key too, and takes the longer.

## A cell that could not ask

In about one seed of 3,000, an honest field cell was disconnected for withholding its word, or a read was stale beside a full disk, as in seed 500547 of 0.4.0.

**Cause.** A peer speaks only for the ranges that it has been asked for. That request tells what the asker knows, so it waited for the asker's log. With a log that stood still, a new link never spoke.
The cell kept a departed goal parked for as long, and told of a doubt there. A ship passed the doubt on, and was disconnected for it. And nobody heard of what lay beyond that link.

**Fix.** If the disk is full or has failed, or the request has waited for 0.5 s, it goes ahead of the confirmations and tells only what is on the disk already (`sync/src/receive/answers.rs`).
So every cell can ask, and the exceptions for one that cannot are gone. The earlier plan, to have such a cell keep no goal and raise no doubt, would have left it deaf.

**Tests.** In the links' `bounds`: `a_home_whose_log_stands_still_holds_up_no_other_replica_for_a_backlog_that_has_gone` and `a_home_whose_log_stands_still_passes_on_what_a_new_link_has_in_reach`.
The first replaces an expected failure that only imitated the stuck request, by taking the range off the peer's end. Both really stop the log, in three ways.

**Cost.** The peer may send again what was in the unsynced end of the log.

With that fix, 1,000 fresh seeds with backlogs still had four failures. Those seeds are a quarter of all, and had given every failure so far.

| seed | cause | fix | test |
| --- | --- | --- | --- |
| 502495 and 503359, disconnections | A link to a full or failed disk never spoke for a new range. By the code, a page of receipts that the disk refused held up all that the link's receiver does. | It goes on asking for ranges. | `receipts::a_cell_whose_disk_takes_no_receipts_still_asks_for_a_new_span` |
| 503207, a stale `MERGED` read | A ship with a full disk could not replace its note that it was dark, and restarted into a new minute. It looked at its disk's health before any write had shown that. | That note goes into the reserve, and the health counts as of the first link. | `words::a_note_of_darkness_on_a_disk_that_was_full_when_the_link_came_back_keeps_no_backlog_young` |
| 502827, no agreement in 60 s | A ship's refill ended after 59 s, and three writes had yet to follow. Its link may just have been too thin. | not traced further | |

The first version of the request also broke the scenario `a_sweep_keeps_to_the_receivers_snapshot`, whose frames come before they are asked for. Requests now leave before any batch is unpacked.

## Rounds that never end

2,000 further seeds with backlogs had one failure, seed 602203 on the code just before f26f6244. One range went through 140 rounds of collection in an idle cluster. Wrong clocks and failing disks were suspected, wrongly.

**Cause.** A deadline that is set on a part of a key *ties* the values that have come. A tie is garbage once its value has gone. A survey loaded only a unit's numbers and conflicts, so it saw the tie without its value, and
found a round due. The round saw both, and removed nothing. So one such key kept its range in rounds for as long as it lived. No answer was wrong.

**Fix.** A survey loads all of a unit that has a tie (`collect::concerns_all`).

**Test.** The mesh's `expiry::a_tie_that_an_earlier_release_has_stored_starts_no_rounds`. The seed itself passes on later code, whose timing differs.

**Cost.** Surveys read the large values of such units.
