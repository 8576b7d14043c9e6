# Lead 6: a pledge ends in silence after nine days

**Fixed. Found by** a model that reviewed the design. The test showed it first.

**Showed as** an element that never went back, since its ship had lost the answer and stayed dark for longer than tokens are kept.

**Cause.** The sweep of tokens deleted the leader's pledge. It deleted the ship's note of the orphan too, after which the ship said that it had given the element.

**Fix.** The sweep passes over pledges. An orphan's note lasts until a leader has been told of it, and that leader then saves that it knows.

**Cost.** A pop that got `UNCERTAIN` and never ran leaves a note of about 60 bytes for good, since no leader asks about it.

**Test.** `one_winner::large_returns::an_element_goes_back_though_its_ship_was_dark_…` in `sessions`.
