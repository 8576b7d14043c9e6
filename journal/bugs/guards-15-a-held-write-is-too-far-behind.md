# guards-15: a write to a held key gets `BEHIND` on a busy machine

**Found by** the fault suite: `--only removal --seed 58003` on an overloaded machine broke `HeldKeysAreServed`.

**How it showed.** Small writes at a field cell waited 2.9 s and got `BEHIND … too far behind with earlier writes`. Two runs on two crowded processors each, with the log's counts printed at each wait, showed it again.

**Cause.** There were two.

- One write of 4 MB, by its size one to all 16,000 members of a large collection, used up the 128 KiB that clients may write while the store is behind. All other writes then waited for its write-back, which took seconds. One that stood behind a read that
  had waited for a link had only 0.3 s left for that.
- A write to a key that was read ahead first merges it. That merge waited as a backlog's do, although clients had their reserve.

**Fix.** What [tests-1](tests-1-a-write-waits-for-a-large-del.md) did for deletions holds for any write that is larger than the reserve: once the log has it, clients get their reserve anew, and only another
large write waits. So they do when a write is about to be refused. Either happens once until the store has caught up. The merge before a write counts as that client's.

Renewing the reserve while the log itself was behind was tried first. It turned `BEHIND` into `UNCERTAIN` at a stalled disk, and broke two tests.

**Tests.** In `held_behind_links`: `only_another_large_write_waits_until_the_store_has_a_large_one`, `a_held_write_behind_a_link_does_not_wait_for_a_bulk_writer`,
`a_home_whose_store_has_stalled_takes_one_more_reserve_before_it_refuses` and
`a_write_to_a_key_that_was_read_ahead_does_not_wait_as_merges_do`.

**Cost.** One more reserve of memory, a quarter of what may be unwritten. Clients that outrun the store for longer than the deadline are still refused.

**Second fix.** One bulk writer could use up both reserves, and others were then refused with it. Now a connection counts what it writes while the store is behind (`session/src/connection/bulk.rs`). If it has had at most an eighth of a reserve
and finds both used up, it opens a last one, which connections with more must leave alone. So no write is refused that was taken before. It costs that reserve's memory.

`held_behind_links::a_bulk_writer_that_is_refused_leaves_a_bounded_reserve_to_other_connections` fails without it. `a_home_whose_store_has_stalled_takes_one_more_reserve_before_it_refuses` now writes on one connection,
since a new one gets the last reserve.

**Still open.** Transactions, tokens and forwarded writes are not counted, and do not open the last reserve. Nor can a cell tell a bulk writer from others if each write comes on a new connection:
`held_behind_links::a_small_held_write_is_taken_though_a_bulk_writer_is_refused` is expected to fail. No fix can take every write. What the store lacks stays in memory, so while it takes nothing, a cell must refuse in the end or pass its budget.

Seed 58003 has not passed on an overloaded machine. After the first fix, one run at a load average of about 390 on 32 processors refused a small write, and two on two crowded processors refused default reads, which is
[merges-2](merges-2-a-late-worker-makes-reads-strict.md). It was not run after the second. [merges-16](merges-16-a-restored-depot-is-slow-to-catch-up.md) traced why the store is slow there.
The fault suite's first load of large collections can still be refused on such a machine, which ends its run.
