# page-2: a hot key is missed in `MULTI` and `MGET`

**Found by** the list of known bugs of 0.3.0.

**How it showed.** The page said "No key stands out."

**Cause.** Only a forwarded command with one key was counted.

**Fix.** Every forwarded key is.

**Test.** `limits::a_forwarded_key_stands_out_however_it_is_sent`.

**Cost.** None.
