# Reproductions of 0.3.0's bugs that cannot judge later releases

The list of known bugs came with a script for each. These do not pass, for reasons other than their bugs. The bugs' own files name the tests that took their place.

| script | why |
| --- | --- |
| `planted_counter_parts_abort_a_core_cell`, `stolen_cell_reads_and_writes_a_released_range`, `writes_after_retiring_a_stolen_cell_never_replicate` | Each speaks link protocol 3 by hand, and is turned away at the handshake. |
| `a_client_breaks_its_cells_link_with_an_oversized_message` | Its second half adds members of 1 MiB, which [storage-9](bugs/storage-9-long-members.md) refuses. |
| `writes_lost_to_damage_are_not_reported` | It waits for a write to be lost, which its damage no longer does. |
| `recover_is_refused_when_every_home_is_gone` | `RECOVER` now works and both `RETIRE`s do, so its wait for a retired cell to get a map never ends. |

`power_loss_loses_no_saved_write` fails in `copies` for the cost of [wait-1](bugs/wait-1-a-new-disk-confirms-lost-writes.md). `storm_collapses_when_reads_begin_to_wait`
is of merges-2, which is open, and has been run only beside other work. The other 130 pass.
