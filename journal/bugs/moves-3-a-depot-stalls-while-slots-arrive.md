# moves-3: a depot stalls while slots move to it

**Narrowed.** It costs refusals, and gave no wrong answer.

**How it showed.** Two of four runs of `make faults` on three saturated processors broke `MovesRefuseNothing` in their fifth round, which has only moves, splits and holds. A depot that was being filled answered nothing for 3 to 4 s.
In one, 20 requests were refused, and a write got `UNCERTAIN` with no link lost.

**Cause.** `perf` recorded the stack at each switch of threads, while the suite ran on one and on two processors. It showed this chain, in stalls of up to 2 s. None of 3 s was recorded.

1. A ranked list or graph of under 32,768 members had no stored index, so its order was kept in the cache. The suite's have 16,000 and more, and its cells have a cache of about 4 MiB.
2. So orders were evicted, and reads made them again from the store, under a shard's lock. A new home has none yet. On a starved processor that held the lock for up to 0.9 s.
3. A write-back visits every shard three times, and each query once. They waited, with all that queued behind them.
4. The mesh's thread waits for a write-back when it begins a pass of collection, and moves go on only on that thread.

**Fix.** A key gets its index at one member for each KiB of the cache, between 4,096 and 32,768. Cells with a cache of 32 MiB or more are as before.
In 20 s of moves and splits, with five cells on two processors, in one run each of the `quick` build:

| waits | before | after |
| --- | --- | --- |
| for shards' locks, over all threads, by stacks of 0.5 s or more | at least 13.7 s | 0.8 s |
| the longest of those | 0.34 s | 0.11 s |
| the mesh's longest for a write-back | 0.59 s | 0.35 s |

**Still open.** Steps 3 and 4 remain, so any long command or write-back holds up queries and moves. Collection could ask for a write-back and come back later. That was not built.
With the fix, `make faults` on `5d93725c` still failed in its fifth round on a busy machine: three reads got `BEHIND`, and a write `UNCERTAIN`. That run was not traced.

**Tests.** In `replica`, `room::a_key_whose_order_would_crowd_a_small_cache_gets_an_index`. `threads::a_long_command_holds_up_no_view_of_other_keys` is expected to fail.

## Fixed after the same runs

| how it showed | cause | fix | test in `sessions` |
| --- | --- | --- | --- |
| A ship that had been paused gave `OVERLOAD` for keys that it holds. | It found over a dozen connections with late requests, and took them for a crowd. | Only waits during which the cell gave turns count. | `admission::a_cell_that_was_paused_…` |
| A subscriber neither heard of a change nor was closed. | By the code: its feed moved to a new home, and took the record of that home's fill to name all its changes. It names none. | The subscriber is closed. | `notifications::a_subscriber_is_closed_if_…` |
| A write to a held key got `OVERLOAD` within a second, in four of five runs with a backlog. | A busy home refused a `STRICT` read's question after its wait had run out. That shed what the client had sent since. | Such a refusal is `BEHIND`, and sheds nothing. | `overload::a_homes_refusal_after_a_requests_wait_…` |
| A wiped ship that was cut off said `Unknown index name`. | It took having no settings for having no indexes. | `NOTREADY`. | `queries::a_cell_on_an_empty_disk_…` |
