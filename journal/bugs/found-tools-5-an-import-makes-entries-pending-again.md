# An import that was run again made acknowledged entries pending again

**Found by** a model tester, on real cells.

**How it showed.** A worker was given three finished entries again.

**Cause.** Pending rows were written to any group that had been given nothing new, and `XACK` does not change that.

**Fix.** A group's rows come in one command, which writes none of them if the group exists.

**Test.** `revival::a_group_that_is_put_again_gains_nothing` in `types`.
