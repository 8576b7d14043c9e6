# seeds-8: two repairs, and a consumer that is late

**Open. Found by** the 20,000 seeds from 2110000000, on the code of 0.7.0 with the `planted` feature. Four failed, and each fails on `d9c1faf8` too.

| seed | what happens | cause |
| --- | --- | --- |
| 2110017203, 2110019080 | A span is rejected twice, and is sent again the plainest way. The run stops there, so its end was not checked. | Not traced. The second shrinks to cuts, a full disk, a restart and a retirement. |
| 2110006508 | With no fault, a consumer at a ship lacks keys when its time is over. | In the trace it is still working through its pages, at about 4 s for each key of 24 members. It has no wrong value. Why a read takes that long was not traced. |
| 2110002069 | A depot stays `Joining`. | By its shrunk script, an admission and a restore as in [seeds-7](seeds-7-admissions-that-a-restore-forgets.md). Not traced. |

**Tests.** `cuts_a_full_disk_and_a_retirement_need_no_repair` and `a_consumer_at_a_slow_ship_catches_up_in_time` in `seeds` are expected to fail.
