# page-3: the page says five untrue things

**Found by** the list of known bugs of 0.3.0.

**How it showed.** A date of 1970, a cut-off merge as finished, an admitted ship's writes as gone, a wiped ship as linked, and "Not known: to fetch."

**Cause.** A time of 0 was printed, a dark cell left the plot's total, the notice knew nothing of `ADMIT`, a link looked level before the map had the disk, and the browser's error was taken for the cell's.

**Fix.** Each has its own words now, and a disk that the map lacks counts as merging. After `ADMIT` the notice says so, and stays until `MESH ACCEPTLOSS`: the map does not keep the old disk's name, so clearing it could hide a ship that was wiped meanwhile.

**Test.** `page::the_page_makes_up_no_date_no_link_and_no_refusal`, `a_retired_cells_page_says_so_until_it_is_admitted`, and one more line in `with_280_cells_a_phone_opens_on_what_needs_attention_and_a_merge_is_plotted`.

**Cost.** None.

**Still open.** The notice does not clear by itself. `comebacks::an_admitted_ship_whose_writes_have_arrived_has_lost_no_disk` is expected to fail.
