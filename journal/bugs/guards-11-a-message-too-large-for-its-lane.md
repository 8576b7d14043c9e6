# guards-11: a client breaks its cell's link

**Found by** the list of known bugs of 0.3.0.

**How it showed.** A pattern of 33 MiB, or `SINTERCARD` of a large set that was held elsewhere, broke the link.

**Cause.** Neither had a limit below its lane's.

**Fix.** Patterns and channels have one, and a home refuses a copy that is larger than a reply may be.

**Test.** `limits::small_requests_that_would_take_much_are_refused`, `a_copy_that_is_larger_than_a_reply_is_refused_by_its_home`.

**Cost.** Those limits.
