# merges-13: a link that slows down is never paced again

**How it showed.** It came from the list of known bugs of 0.3.0. 90 s after a link fell to 2 Mbit/s, 18 MB were to take 0 s, and a small read took 1.5 s.

**Cause.** The peak rate was forgotten only when half a window was delivered in a round trip, and the window came from that peak.

**Fix.** A link also counts as busy while messages wait behind what it sent.

**Test.** `a_link_that_slows_down_is_paced_at_its_new_rate` in `crates/runtime/net`.

**Cost.** None.
