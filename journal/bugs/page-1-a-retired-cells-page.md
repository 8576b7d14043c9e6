# page-1: a retired cell's page says that it is in service

**Found by** the list of known bugs of 0.3.0.

**How it showed.** It showed "caught up", and all other cells as dark.

**Cause.** Its peers shut it out before it hears of the map.

**Fix.** `MESH STATUS` has `retired`, from the map or from its peers' refusals, and the page says so.

**Test.** `page::a_retired_cells_page_says_so_until_it_is_admitted`.

**Cost.** None. One that has been dark since before its retirement cannot know.
