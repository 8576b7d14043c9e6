# A moved shared tag collapses for good after depots limp

**Narrowed, and not gone. Found by** a model, as a tester of 0.8.0. It is storm-2, on one machine.

**How it showed.** Twelve depots and 96 ships wrote one tag. Eight depots limped for 75 s while it moved. As long again afterwards, 26 to 40% of the load was served, and the tag lagged by over a minute.

**Cause.** Links with a backlog waited for threads that calm links never gave up. Merges of the tag waited for each other on those threads, at a low priority. Homes took busy links for slow or cut ones, and each way round added work.

**Fix.** [One fair queue](../a-fair-queue.md), and fewer ways round. That entry has every run, and what is left.

**Tests.**

| part | test |
| --- | --- |
| turns in the queue | `sync::queue::tests` in `server` |
| turns at a span | `span_lock::tests` in `replica`, and the links' `keeping_up::a_link_waits_for_a_span_between_polls_…` |
| priority | `growth::a_large_cell_merges_new_writes_at_the_priority_of_its_commands` |
| ways round | `flow::tests` in `sync`, and the mesh's `relays::ships_stay_with_their_one_home_however_busy_the_homes_are` |
| moves | `relays::a_wide_slots_move_ends_once_its_homes_keep_up_or_a_minute_later` |

The last but one replaces `ships_leave_a_home_of_a_wide_slot_that_lags_…`, whose mechanism is deleted. The collapse as a whole shows only in the tester's script, which needs twelve processors.

**Cost.** A heavily loaded link to a hub that is heard but merges nothing is gone round after 8 s, where it was 2. Ships attach beyond such a link after 30 s, where it was 4. They stay with a home that limps. A wide slot's move can take a minute longer.
