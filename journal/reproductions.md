# Reproductions of 0.3.0's bugs that cannot judge later releases

The list of known bugs came with a script for each. These do not pass, for reasons other than their bugs.

| script | why | the tests in its place |
| --- | --- | --- |
| `planted_counter_parts_abort_a_core_cell` | It speaks link protocol 3 by hand, and is turned away at the handshake. | `bad_input::a_number_whose_every_slot_a_peer_has_filled_still_counts` in `types` |
| `stolen_cell_reads_and_writes_a_released_range` | The same. | For reads, `trust::a_cell_that_has_released_a_range_is_sent_none_of_it_and_still_hands_over` in `mesh`, and `ahead::a_peer_can_fetch_nothing_that_is_withheld` in `links`. Writes are [known-18](bugs/known-18-a-released-range-can-be-written.md), and `trust::a_thief_cannot_write_to_a_range_that_its_cell_has_handed_over` is expected to fail. |
| `writes_after_retiring_a_stolen_cell_never_replicate` | The same. | `vouchers::no_voucher_that_a_thief_can_make_or_borrow_hides_a_write` in `mesh`, and `stolen::a_courier_file_that_claims_another_cells_writes_is_refused` in `cells`. What is left is [known-19](bugs/known-19-claims-that-need-no-voucher.md). |
| `a_client_breaks_its_cells_link_with_an_oversized_message` | Its second half adds members of 1 MiB, which [storage-9](bugs/storage-9-long-members.md) refuses. | `limits::small_requests_that_would_take_much_are_refused` and `limits::a_copy_that_is_larger_than_a_reply_is_refused_by_its_home` in `sessions` |
| `writes_lost_to_damage_are_not_reported` | It waits for a write to be lost, which its damage no longer does. | `damaged_files::wait_confirms_nothing_after_damage_took_a_write_until_that_is_accepted` in `cells` |
| `recover_is_refused_when_every_home_is_gone` | `RECOVER` now works and both `RETIRE`s do, so its wait for a retired cell to get a map never ends. | `comebacks::a_slot_whose_homes_are_destroyed_is_refilled_from_a_field_cell` in `mesh` |

Only the tests in `cells` run real processes, as the scripts did.

`power_loss_loses_no_saved_write` fails in `copies` for the cost of [wait-1](bugs/wait-1-a-new-disk-confirms-lost-writes.md). `storm_collapses_when_reads_begin_to_wait`
is of merges-2, which is open, and has been run only beside other work. The other 130 pass.
