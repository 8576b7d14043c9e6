# check-3: a repeat is told that its reply was lost while its range moves back

**Found by.** Checking recorded histories against the promises. The fix of [T2](tokens-T2-a-receipt-without-its-write.md) caused it.

**How it showed.** A depot ran a token, and its slot moved away and back. One repeat in about 650 got `UNCERTAIN`, though no disk was lost.

**Cause.** A replica passes over a saved reply whose write it lacks, unless a linked cell has that. A joining one lacks it only because it has not been filled, and its new link has not yet said what it covers.

**Fix.** A joining replica doubts a saved reply only if it serves the key, or if the write's cell is listed with a lost disk.

**Tests.** `once::a_saved_reply_is_given_while_its_range_moves_back` in `sessions`. It fails without the fix.

**Cost.** None.
