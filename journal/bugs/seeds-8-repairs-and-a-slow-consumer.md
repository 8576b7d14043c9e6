# seeds-8: two repairs, and a consumer that is late

**Fixed for the repairs. The rest comes from the simulator. Found by** the 20,000 seeds from 2110000000, on the code of 0.7.0 with the `planted` feature. Four failed, and each fails on `d9c1faf8` too.

| seed | what happens | cause |
| --- | --- | --- |
| 2110017203, 2110019080 | A span is rejected twice, and is sent again the plainest way. The run stops there, so its end was not checked. | A cell that cannot merge holds frames, and rejects each of which it has since let a part go. Two such changes of the map passed for two failures, since nothing could be confirmed in between. Such a rejection no longer counts. That was traced in seed 971, once links had changed, and it mends the second seed too. The first had ceased to fail before. |
| 2110006508 | With no fault, a consumer at a ship lacks keys when its time is over. | In the trace it is still working through its pages, at about 4 s for each key of 24 members. It has no wrong value. The seed shrinks `awaited_replies_max` from 1,024 to 1, so each read takes its own round trip of about 160 ms. With the real limit the run passes. No setting changes that limit. |
| 2110002069 | A depot stays `Joining`. | By its shrunk script, an admission and a restore as in [seeds-7](seeds-7-admissions-that-a-restore-forgets.md). Not traced. |

**Tests.** `cuts_a_full_disk_and_a_retirement_need_no_repair` in `seeds`. `a_consumer_at_a_slow_ship_catches_up_in_time` is expected to fail. It has the same steps under seed 2110006608, since the first seed's timing has changed.
