# merges-5: a link stops for good after many large values

**How it showed.** It came from the list of known bugs of 0.3.0. 2 of 102 values arrived, and no later write did, on a link that was up and idle.

**Cause.** No frame is read while 64 are set aside. One of those was started only when another ended, so if none was on offer, nothing happened again.

**Fix.** One is started whenever the set is full and none is on offer.

**Test.** `a_link_goes_on_after_more_values_were_set_aside_than_it_keeps` in `links`.

**Cost.** None.
