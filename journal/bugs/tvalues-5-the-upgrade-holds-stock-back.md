# tvalues-5: an upgrade takes every disk for a copy

**Found by** testing values. The fix of [values-4](values-4-a-moved-folder-holds-its-share-back.md) caused it.

**How it showed.** After an upgrade from 0.3.0, all stock was held back.

**Cause.** Making the seal set the file's time of modification, after the old change time had been put there. No test had a folder of an earlier release in its own place.

**Fix.** The time is set after the seal.

**Test.** `a_file_of_an_earlier_release_keeps_its_number_until_the_changing_file_is_replaced` in the settings.

**Cost.** None.
