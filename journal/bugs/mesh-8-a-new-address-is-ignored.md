# mesh-8: a new address leaves the cells unlinked

**How it showed.** It came from the list of known bugs of 0.3.0. Every cell had the new file and had restarted, and after 70 s none had linked. A later trial
found the same for a ship whose only depot was replaced by another while it was dark.

**Cause.** The saved map overruled the settings, and only a link could change the map. That went for a cell's address, and for which core cells there are.

**Fix.** A cell dials both addresses at once. While it reaches no core cell, it also tries those that only its settings name.

**Tests.** `peers::cells_link_again_when_their_settings_give_the_only_depot_a_new_address`, `a_cell_is_reached_whether_the_settings_or_the_map` in `crates/runtime/net`, and
`comebacks::a_field_cell_whose_core_was_replaced_in_the_dark` in `crates/core/mesh`.

**Cost.** While the two addresses differ, each dial opens two connections.
