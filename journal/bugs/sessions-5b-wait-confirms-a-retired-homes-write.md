# sessions-5b: `WAIT` confirms a retired home's lost write

From the list of known bugs.

**How it showed.** The only home with a forwarded write was retired by force. The asking cell heard that before the other home did, and `WAIT 1` gave 1 from then on.

**Cause.** "The writer has left" came from the asker's map, and "its disk is lost" from the home's. With the two apart, `WAIT` lowered its goal to what the home had.

**Fix.** A disk counts as lost if either cell says so.

**Test.** `confirming::wait_confirms_no_lost_write_when_its_cell_hears_of_the_retirement_before_a_home_does` in the `sessions` tests.

**Cost.** None.
