# found/moves-1: a large value that replaced a short one never synced

**Fixed. Found by** a model tester, on 0.6.0.

**Showed as** 16 MiB over an old value of 41 bytes crossing the link again and again, with no fault.

**Cause.** A short basis has hashes of 16 bits, so a match needs the next block too. But the last block may have one byte, which confirms next to nothing.
Each try had about 16 false matches, failed its checksum, and was offered against the same basis.

**Fix.** Only a whole block confirms a match, or a last one that also ends the new bytes. That alone leaves 32 bits, which 512 MiB of offsets would beat, so a short basis
is looked for only in the first 128 KiB. A frame that still comes out wrong is next taken with no basis. No message changed.

**Tests.** `oversize::a_large_value_crosses_once_whatever_the_size_of_the_short_one_that_it_replaces` in `links`, and `difference::tests::a_short_basis_matches_nothing_falsely_in_many_bytes`.
