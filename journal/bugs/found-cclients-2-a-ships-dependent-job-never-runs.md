# cclients-2: a job that a ship makes depend on another never runs

**Open. Found by** a model tester. 0.6.0 has it too.

**How it showed.** A linked ship that held RQ's tag enqueued a job, and up to 0.3 s later one that `depends_on` it. The workers were at depots. 27 of 95 stayed `deferred` for good, with no error.
None did if the producer was at a depot, or at a ship that did not hold the tag.

**Cause.** The ship judges `WATCH` of the parent by itself. It sees `queued`, and adds to the parent's dependents, which the worker's transaction has already found empty.

**No fix was tried.** The interface has a field cell decide by itself on the keys that it holds, and promise 5 forbids it to wait for a link.
It has the same bytes whether or not the parent has just finished at the core, and its `EXEC` must give nil in only one of those cases.

**Beside it.** With everything at depots, 21% of dependents waited for RQ's maintenance, against 0.1% on Redis. RQ gives up after one failed watch on its shared registry, and a watch lasts longer here.

**Test.** `slow_links::so_is_one_that_a_linked_ship_…` in `sessions` shows it, and its remedy.

**A second model's verdict.** The two cases hold for as long as a ship decides by itself on the keys that it holds, since it answers before any word of the parent's end can reach it. A linked ship could ask the leader, as a depot does, but the interface rules that out. So the bug follows from the interface, and RQ's promise is the one that it breaks.

**[Judged again](../what-merges-define.md).** It is a limit in the manual.
