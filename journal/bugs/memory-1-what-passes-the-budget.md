# memory-1: a very large value, a large reply or overload can pass `--memory`

**Open. Found by** the list of promises (X76). [The manual](../../docs/storage.md#memory) lists the cases.

**How it shows.** One `SET` of 64 MiB takes a cell with `--memory 256MiB` to about 300 MiB.

**Cause.** A value is whole in memory several times over: in the request, the cache, the log's entry and the store's batch. A command is always let have its largest single value (`replica/src/room.rs`). Otherwise a replica with a
small budget could not merge, read or replace what another cell had saved. Replies that fill clients' buffers during a large command, and the threads of an overloaded cell, are charged late or not at all.

**Why it stays.** Refusing such a value at the client's cell would end programs that work, and would not help its replicas. The fix is to pass values through in pieces, which changes the cache, the log and the store's rows.
That is a redesign, and was not attempted. Nor was anything for replies and overload.

**Test.** `growth::a_value_of_a_quarter_of_the_budget_is_written_within_memory` is expected to fail. Replies and overload have none.
