# deciding-12: two finds of a stress of moves and clean restarts

**The first is open and untraced, and no test shows it. The second is fixed for pipelines that come at once.** They came in one run of three, on a machine whose disk and processors were overloaded.

**A false report of lost writes.** Two seconds after a depot's clean restart, cells logged `lost writes: their disk is gone` for it. No disk was lost, and the check missed no write.
It did not repeat in 120 seeds of the mesh's `leavers::restarts_beside_moves_and_stalls_list_no_lost_writes`, which restarts four depots at random beside moves, stalled merges and slow logs.

**A cluster client's pipeline out of order.** During a stop and a move, redis-py sent a read, a write and a read of one key. The first read showed that write, and more than the second did.

**Cause.** The first got `MOVED`, the cell then came to lead the key, and the others ran. A cluster client sends redirected commands again after all the rest.
The first find was not traced, but a model tester has since seen just that with 300 pushes (ccore-6).

**Fix.** A connection that has given `MOVED` for a hash slot gives it again until it has run all its input, for at most 10 s.

**Missed at first (dcore-2).** redis-py writes a pipeline of over 6 kB in chunks of whole commands. For that client a redirect now also holds if the next input follows such a chunk within 0.1 s.

**Left.** Any other client's pipeline that arrives in parts, with a gap just between two commands, looks like two pipelines. Holding the redirect over a gap would send a client that follows it round in circles.
`leaders::the_later_parts_of_a_pipeline_…` shows that.

**Tests.** `leaders::a_pipeline_is_redirected_for_a_key_to_its_end_…` and `a_pipeline_that_redis_py_writes_in_chunks_…` in `sessions`.

**[Judged again](../what-merges-define.md).** The pipeline in parts is a limit in the manual. The false report stays open.
