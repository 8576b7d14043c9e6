# open/fixes3-3: an `EXPIRE` that sets nothing ends another home's increments

**Fixed before any release.** Found by a model, as tester of [the fix of clients-12](open-clients-12-a-short-rate-limit-never-ends.md).

**How it showed.** A counter had expired, and another depot had started it anew with 100. A transaction then wrote something, and had an `EXPIRE … XX` or a bare `GETEX` of the counter. It was gone at every depot, in 3 of 3 runs with no fault.

**Cause.** Any write of the work passed for the setting of a deadline. The claim then took the counter's earlier, passed life for a short one that had just ended, and put the other home's increments under it.

**Fix.** A claim names the write that was to set the deadline. A passed life ends increments only if that very write made it.

**Cost.** A life that is shorter than the round trip, and that another `EXPIRE` has replaced meanwhile, claims nothing. `ClaimStragglers` carries one more dot.

**Test.** `rate_limits::work_that_sets_no_deadline_ends_no_increment_by_an_earlier_life`, in `sessions`. It fails without the fix. The tester's script now says `OK`.
