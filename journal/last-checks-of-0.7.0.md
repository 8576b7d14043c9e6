# The last checks of 0.7.0

All ran on the cell code of `a24861d0`, beside other work on one machine, unless a row says otherwise.

| check | result |
| --- | --- |
| `make promises`, its 63 trials, in two halves | **Failed,** with 23 violations that have no excuse. 22 are refusals in moves and drains (check-18), and one is [a trim that kept too much](bugs/trims-a-trim-keeps-more-than-a-lone-cell.md). In two more runs of the trial `queues`, 1 and 4 checks failed, against 13 and 1 on `d9c1faf8`. |
| its rounds, for 600 s | **Failed.** Three of its 14 rounds had 55 refusals with no excuse: 49 in a rolling restart, one beside a pause, and five beside a full disk. Those that were looked at in the first are tokens' repeats (W14). No round had a wrong answer without an excuse. |
| `make faults` | **Failed** in both runs, about an hour of fixes earlier: see [faults-5](bugs/faults-5-the-suite-on-a-crowded-machine.md). It was not run again. |
| 20,000 fresh seeds | **Four failed:** [seeds-8](bugs/seeds-8-repairs-and-a-slow-consumer.md). |
| A record of requests under faults, checked by a model that wrote none of the code | No lost write, second winner or wrong answer in 12 runs with about 290,000 requests. It left out messages, expiry, security, upgrades, clocks and scale. It found [one regression](bugs/found-dcore-3-a-far-leaders-return-loses-popped-jobs.md). |
| The drill and a storm of 30 cells, three times each, on a machine of their own | All passed. [Another entry](figures-of-0.6.0-and-0.7.0.md#070-beside-060) has the figures. |
| `drill --upgrade-to` and the test `last_release`, from 0.6.0 | Both passed. |

Not run on this code: `make crowded`, `make failed-calls`, the tests on 2 processors, the storm of 280 cells, and most of the scripts that showed 0.6.0's bugs.
