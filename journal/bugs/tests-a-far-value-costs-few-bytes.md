# A test of far reads could take ten minutes

**The test was at fault. Found by** a run of all tests.

**Showed as** `forwarding::most_values_that_cross_a_far_link_…` running for over nine minutes, in four runs of seven. It reads until its link has carried 6 MB, and 35,000 whole replies cost only 85 bytes each.

**Cause,** inferred from those sizes. Every read asked for the same value, which the link's compression could remember. Such a run also passed without overloading the link.

**Fix.** Each read asks for another value. The rates, sizes, readers and limits are as they were. Six runs of six then took about 30 s.
