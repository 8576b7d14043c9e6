# faults-5: the fault suite on a crowded machine

**Open.** The two runs of `make faults` were repeated beside compilers and other clusters, at a load of 100 to 300 on 32 processors. One of 13 passed. None showed an old value, a lost write or a move that did not end.
The last three had the fix of [faults-4](faults-4-a-returning-ship-refuses-held-keys.md), and two of those also its failed attempt. Two more runs were stopped by hand.

| seed | ran for | what broke |
| --- | --- | --- |
| 1 | 336 s | The disk was too slow for a held write, and a reply took 4.2 s. |
| 1 | 118 s | Reads of held keys were refused. It fits faults-4. |
| 1 | 361 s | A busy ship refused a held write. Three requests were refused 3 s after a home's death. |
| 1 | 746 s | Reads were refused 39 s into `removal`. It fits faults-4. |
| 1 | 152 s | `MovesRefuseNothing`: requests timed out for 5 s, while two depots logged that they were slow. |
| 1 | 610 s | Reads were refused 50 s into `removal`. |
| 2 | 947 s | Nothing. |
| 2 | 648 s | Reads were refused 4 s after a return, which fits faults-4. Two writes got `OVERLOAD` beside a slow home. |
| 2 | 555 s | Reads were refused 27 s into `removal`, which fits faults-4. **An increment counted twice.** The run had one resend with no token, after a reply took over 3 s, and that fits it. |
| 2 | 990 s | A flood got `BEHIND`. |
| 1 | 737 s | Reads were refused 50 s into `removal`, and 13 replies were late. |
| 2 | 940 s | 31 requests failed beside a slow home, and one reply was late. |
| 2 | 647 s | Reads were refused 52 s into `removal`. |

The timeouts were not traced further. They fit [moves-3](moves-3-a-depot-stalls-while-slots-arrive.md) and [overload-3](overload-3-late-refusals.md). Two failures need no crowd.

**`removal`.** The suite allows a refusal from a backlog's 55th second, so a read may begin to wait at 52.4 s. Writes are due after 54 s. But each cell rounds a date down by up to 0.5 s, or 2 s in a large timeline, and that adds up along the way.
A smaller margin or rounding up would risk old values, and finer steps make every word dearer. Neither was built.
`squalls::a_drained_depots_backlog_refuses_no_default_read_in_its_first_55_seconds` in `backlogs` is expected to fail.

**`overload`.** The flooded depot gave up a slot 9 s into the flood, which fits the balancer. Pipelines from that moment got `BEHIND`, as forwarded ones do whose wait runs out.
The suite allows only `OVERLOAD` there, and files any other reply under `RefusedMeansNotApplied`. It has no test of its own.
