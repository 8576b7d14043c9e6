# open-record-3: a request of many keys stops all forwarding at its cell

**Mended where it grew with the square. Open at 100,000 keys or members.** Found by a model tester, on 0.8.0. 0.7.0 did not have it.

**How it showed.** `MSET` of 20,000 keys at a depot that lacks their tag left that depot's other clients with no good reply for 22 to 34 s.

**Causes.** `scripts/bench_wide.py` times 52 kinds of request. It and a profile found three.

| where | what grew with the square | fix |
| --- | --- | --- |
| the router, in six places | At each key it asked what the request's commands do, and each answer parsed the whole request. | The answers are one value, `Nature`, which a request works out once. The single questions are gone from the trait. |
| a home that had asked the leader | Each key of the answer added to its route's debt and then paid it, which goes over the whole debt. | `raise_floors` takes all of an answer's keys, and each route pays once. |
| `ZUNION` and `ZUNIONSTORE` | Each source was merged into all that came before. | One sort each time that the items have doubled. |

`could_show` also compared each key of a read with each of a write. It now looks them up.

Moving the calls out of their loops would have mended the first with fewer lines, but the next loop could have asked again.
Sorting a union only once would hold every source in memory together.

**Measured,** once each, on a crowded machine with no link-time optimisation. Each pair is the command's milliseconds and another client's worst.

| request | after the first fix | after all |
| --- | --- | --- |
| the tester's script | | 0.3 s for other clients, with no error |
| `MSETNX` of 10,000 at a home | `UNCERTAIN`; 2,854 | 456; 163 |
| a transaction that watches 10,000 at a home | `UNCERTAIN`; 2,852 | 424; 40 |
| `ZUNIONSTORE` of 10,000 at a home | 4,044; 4,003 | 111; 71 |

**Left.** At 10,000, every kind but one held up others for at most 0.4 s. That one was a ship's `WATCH`: once it took 3 s and got `BEHIND`, and a second run took 0.4 s.
`WATCH` sends a request for each key. At 100,000, nine kinds were run at two ports. Decisions cost about 25 µs a key or member there, so `MSETNX` and `XACK` got `UNCERTAIN`,
and `MSETNX`, `LMPOP` and a transaction held up others for 1.1 to 2.4 s. Those were not profiled. Parked elements are not among the cases.

**Tests.** `steering::no_cell_goes_over_a_whole_request_for_each_of_its_keys` in `sessions`, and the script in `tests/finds/record`. The union's speed is only in the benchmark.
