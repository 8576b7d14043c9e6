# storage-10: `DEL` of many counters overran memory

**Found by** the list of known bugs of 0.3.0.

**How it showed.** With 256 MiB, 2 million counters took 1,185 MiB in `DEL`, and as much at the start after a kill. `DEL` of 400,000 once got `UNCERTAIN`, since its
entry was not saved in time. By the code, an entry of over 4 GiB aborted the cell (S7).

**Cause.** Each counter leaves a stub, and a cut on each other actor's run. All went into one log entry, and a deletion was never refused.

**Fix.** Beyond `deletion_bytes_max` a deletion writes one *erasure*, which names the deleted writes. `types/src/erasure` shows the key without them, sweeps a member before it is
written, and gives the keeper the rest in steps. A run that goes on elsewhere needs the total that was deleted, so the command is first put off while each other actor's
run gets a *pledge*: a cut that counts only under an erasure. Pledges change no answer, so a crash between them leaves the key whole.
A command whose changes would take over 2 GiB of the log is undone.

| not built | fault |
| --- | --- |
| a deadline in the past | A concurrent `EXPIRE` or `PERSIST` overrules it. It also marks each other actor's run in one write. |
| deleting in several entries | A crash or a move leaves half a deletion, and a transaction cannot do it. |
| an erasure with no pledges | A merge can replace a run before it is swept. `DEL` ‖ `INCRBY 3` on 10 then gives 13. |

The tester of values found that each try first removed as much as it had room for, and undid that. The next try then waited for the store, so a small cell refused for 10 s.
The command now counts before it removes: `searches::a_deletion_is_put_off_before_it_has_removed_anything`.

**Tests.** `growth::deleting_very_many_counters_stays_within_memory` now passes, and `deleting_another_cells_counters_stays_within_memory_and_merges_exactly` has a dark ship, a kill and a concurrent increment. `growth::a_key_can_be_deleted_however_many_counters_it_has`
accepts no `UNCERTAIN` any more. `erasures::an_erasure_merges_as_a_plain_deletion_does` plays random histories with rounds and deadlines both ways.
The replica's `room::not_even_a_deletion_may_pass_what_a_log_entry_holds` has the bound.

**Cost.** The store, courier files and links have a new version. Pledges take about as long as the old deletion did, and `DEL` gets `BEHIND` while they outlast half of its deadline.
The space is freed only after the keeper has heard of the erasure, and until then the key has no stored index. Of a key that is still arriving, the members that are ahead of the rest are removed
one by one, and get `OOM` if they do not fit.

## Late replies during the pledges

**Cause.** All pledges were made inside one call, which also waited for the store. The connection's clock could not ring meanwhile.

**Fix.** Each try takes one step, and `replica/src/unready` remembers in memory where the next starts. A deletion whose key has steps left stops before it passes over the key.
`DEL` and `UNLINK` get `BEHIND` after half of the deadline, also in a transaction, with a token or forwarded. The other half is for the last pass.
The remembered place decides no answer: the last pass still checks every pledge.

One run of each, on a lone cell that was restarted after the counters were made. The machine had about four runnable threads for each processor.

| counters | memory | before | after |
| --- | --- | --- | --- |
| 400,000 | 256 MiB | `UNCERTAIN` after 12.8 s | 5 refusals of at most 1.5 s, then `1` in 0.7 s |
| 2 million | 256 MiB | `BEHIND` after 39.7 s, then `1` in 25.8 s | 20 such refusals, then `1` in 3.6 s |
| 2 million | 1 GiB | `1` after 45.4 s | 14 such refusals, then `1` in 4.0 s |

A first version timed only plain commands. A transaction at a field cell then waited until it got `UNCERTAIN`, so the serving side now has the same limit.

**Tests.** `deletions::a_deletion_whose_pledges_outlast_the_deadline_is_refused_in_time_and_changes_nothing` in `sessions`, and the replica's
`room::a_command_that_is_put_off_is_undone_and_each_try_takes_one_more_step`. Without the fix the first gets no refusal: the command drives the store itself, and replies after 2.1 s.

**Cost.** A deletion that used to succeed after more than 1.3 s is now refused, and must be sent again. Pledges go on only while some client tries.
A transaction runs up to its first deletion once for each step. A deletion that is never sent again leaves its key's name and place in memory until a restart.

**Still open.** The refusal stays. A concurrent increment must count from the total that was deleted, so each other actor's total has to be saved before the reply.
The last try reads the whole key at once, so with millions of counters it can be late or get `UNCERTAIN`. Skipping that pass needs proof that no run has changed since its pledge, which was not built.
It can also start with less than half of the time left: in a forwarded command, whose home times it anew when its lease ends, and in other commands that delete a key, such as `SET` or `FLUSHALL`.
The first `DEL` of `deleting_another_cells_counters_stays_within_memory_and_merges_exactly` is expected to fail on a busy machine.
