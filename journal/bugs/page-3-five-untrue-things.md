# page-3: the page says five untrue things

**Found by** the list of known bugs of 0.3.0.

**How it showed.** A date of 1970, a cut-off merge as finished, an admitted ship's writes as gone, a wiped ship as linked, and "Not known: to fetch."

**Cause.** A time of 0 was printed, a dark cell left the plot's total, the notice knew nothing of `ADMIT`, a link looked level before the map had the disk, and the browser's error was taken for the cell's.

**Fix.** Each has its own words now, and a disk that the map lacks counts as merging. After `ADMIT` the notice says so.
The map does not keep a retired disk's name, so clearing the notice at `ADMIT` could hide a ship that was wiped meanwhile. Each core cell now notes that name at the retirement,
and strikes the disk from `lost_disks` once the same one is linked to it with nothing left to send.

**Test.** `page::the_page_makes_up_no_date_no_link_and_no_refusal`, `a_retired_cells_page_says_so_until_it_is_admitted`, and one more line in `with_280_cells_a_phone_opens_on_what_needs_attention_and_a_merge_is_plotted`.
In `mesh`: `comebacks::an_admitted_ship_whose_writes_have_arrived_has_lost_no_disk`, which was an expected failure, and `a_ship_that_is_admitted_on_a_new_disk_has_still_lost_its_old_one`.

**Cost.** One small note at each core cell, which earlier releases ignore. A disk that was retired before 0.5.1 still needs `MESH ACCEPTLOSS`.
