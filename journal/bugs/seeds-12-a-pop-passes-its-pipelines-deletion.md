# seeds-12: a pop passes its pipeline's deletion

**Open, and not traced.** Found by the second play of seed 52009276 on 084a8b4a, once in 14,000 seeds.

**How it showed.** A session at a home pipelines `SMEMBERS k`, `DEL k`, more reads of `k`, an `EVAL_RO` of it, and `SPOP k`. The first read shows a member, the deletion gives 1, and the later reads show none.
The pop then gives that member. The link between the two homes was late by 100 to 300 ms, and the map had just changed. No disk was lost or restored.

**A guess.** The pop ran at the other home without the deletion. [Sending a pipeline's decisions to all leaders at once](../../docs/deciding-inside.md) is new in `062005c4`, and changed what a decision waits for. The seed was not run without that commit.

**Test.** `sessions::a_pop_gives_no_member_that_its_pipeline_has_deleted` in `seeds` is expected to fail. `cellmesh-sim shrink 52009276` cuts the seed down to its steps that matter.
