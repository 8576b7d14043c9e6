# clients 2: a waiting pop loses its element if its client hangs up while the leader is asked

**Fixed. Found by** a model, as tester.

**Showed as** 20 of 20 jobs gone with no fault, at a ship 60 ms from its leader. Each worker had waited for a second, and closed while its cell fetched the element.

**Cause.** A hang-up within 100 ms counts as that of `nc`, which still reads. A waiting pop counted that time from its last look, and not from its request.

**Fix.** The reply of a waiting pop takes the same way as any other pop's, where a hang-up keeps each reply from leaving that has not begun to. A pop that has waited gives nothing to a client that has closed its side.

**What failed.** At first a hang-up cut the output off at the first such reply. A second tester's client closed its side late and read on, and so lost the `SPOP`s behind an `LPOP`.
An error now stands in for just the pop's reply. `a_client_that_closes_its_side_late_…` holds that.

**What is left.** A client that closes for good within 100 ms of its request cannot be told from `nc`, and loses what is answered within that time.

**Cost.** None.

**Tests.** In `sessions`, `one_winner::unsent`: `a_pop_that_has_waited_gives_nothing_…` and `a_hang_up_before_the_disk_…`. `a_client_that_closes_its_side_right_after_…` keeps `nc` working.
