# Jobs that a pop does not wait for

**Open.** A model found the first two cases while it fixed [tclients-4](found-tclients-4-an-id-comes-before-its-job.md). In each, a worker pops an id, reads its job and finds none. RQ then drops the id.

**Keys with no common hash tag.** A write raises the knowledge of only the ranges that it changes. So what a replica has of the queue does not say which writes another range should have, and no
[cause](../causes.md) can be made. After each pop, the next read of every range would have to ask all its homes. That was not built, since a slow home would then hold up all reads at cells with workers.
The manual tells users to give a library's keys one tag.

**A ship that goes dark again in mid-backlog.** A backlog crosses key by key, so the queue may have come and the job not. The job is then out of reach. Neither of these was built:

| option | cost |
| --- | --- |
| Refuse the pop, or the read | The queue, or every missing key of the tag, would be shut for as long as the ship is dark. |
| Have pops pass over the elements whose writes the whole tag does not have | A list would have elements that no pop gives, for good if the ship is lost. |

Sending a tag's lists and streams last would mend it. But a sweep goes by position, and knows no types.

**A job in a backlog that another connection reads.** Only the connection that popped fetches from a backlog. When all did, [bystanders stalled](found-wdecide-1-causes-hold-up-bystanders.md):
a cell cannot tell a worker's second connection from theirs.

**Tests.** `another_connection_finds_the_job_of_a_popped_id_in_a_backlog`, `who_has_popped_an_id_finds_a_job_with_another_hash_tag` and `an_id_is_not_popped_while_its_job_is_out_of_reach` in `sessions/causes.rs` are expected to fail.
