# faults-6: a member names every key of its tag

**Fixed. Found by** `checkers::every_promise_holds_in_a_short_run_of_faults`, in 2 of 10 runs.

**How it showed.** Late in a crawl of a ship's link, two reads of held keys got `BEHIND … too far behind with earlier writes` after 2.89 s.

**Cause.** Since [aclients-5](found-aclients-5-a-listed-id-comes-before-its-job.md), a read of a missing key waits for its fetch if a listed member names the key. The words of the hash tag counted too.
So once a set in `{site-1}` had shown the member `1`, every missing key of that tag waited for the link. No other wait of a read ends with those words after that time.

**Fix.** A member must have a word that the key has outside the tag.

**Test.** `causes::a_listed_member_holds_up_no_key_by_the_words_of_their_common_tag` in `sessions`. The failure did not repeat in six more short runs of the unfixed suite, so the cause was found by reading.

**Wrong guess.** `b91a748f`, which gives up a connection's jobs early. A read behind that would have got other words.
