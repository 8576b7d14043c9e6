# tests-8: tests that failed by chance

## "The voters keep talking"

**A wrong test, now replaced. Found by** CI, in `heirs::a_replaced_voter_that_returns_has_no_vote_and_falls_silent`.

`until_silent` failed if any call came within 3 s and the cluster had made 500 calls *since it was created*. Three founders meet at once and need few. Seven cells canvass for 3 s, and have made 854 to 888 calls before the wait begins.
So this test failed whenever the last change had yet to reach one follower, though the proposal is answered once a majority has it.

The voters do not talk on. In 120 runs, 24 at once on five cores, 24 had one or two more calls, and all were silent after those.

It now counts from the start of the wait, and allows under 100 calls and five tries of 3 s. Before, the small clusters could talk for hundreds of calls, and for any time.

## A test of names that hung

**A wrong test, now mended. Found by** running the tests that use real time over and over, 12 at once on five busy cores. It hung in the fifth round.

`names::tests::a_silent_name_server_…` gave the late answer, and then called `begin_lookup` only to follow the lookup. If the resolver's thread had taken the answer by then, that began a second lookup, which nobody answered.
The stacks showed such a thread waiting. The test now follows the lookup before it answers.

## By reading

`finals::couriers_moves_…` waited for the fleet to show its second cut, but the row of the first cut could pass for that. It now first waits until that row has gone.

## Seen under overload, and not changed

Both are of the kind of [tests-5](tests-5-failures-on-an-overloaded-machine.md), and neither gave a wrong value.

| test | load, on five cores | how it failed |
| --- | --- | --- |
| `read_modes::overdue::a_job_rewrites_many_keys_…` | about 25 tests and a build | Its last catch-up ran out of its 60 s, after 63 MB had left the ship. With less load that wait took 12 s, and ended at about 75 MB. It passed three further runs. |
| `test_moves_splits_and_a_drain` | three such tests and 12 busy loops | One write got `UNCERTAIN`, since the disk had not saved it in time. |
