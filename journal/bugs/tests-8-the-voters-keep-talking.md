# tests-8: "the voters keep talking"

**A wrong test, now replaced. Found by** CI, in `heirs::a_replaced_voter_that_returns_has_no_vote_and_falls_silent`.

`until_silent` failed if any call came within 3 s and the cluster had made 500 calls *since it was created*. Three founders meet at once and need few. Seven cells canvass for 3 s, and have made 854 to 888 calls before the wait begins.
So this test failed whenever the last change had yet to reach one follower, though the proposal is answered once a majority has it.

The voters do not talk on. In 120 runs, 24 at once on five cores, 24 had one or two more calls, and all were silent after those.

It now counts from the start of the wait, and allows under 100 calls and five tries of 3 s. Before, the small clusters could talk for hundreds of calls, and for any time.
