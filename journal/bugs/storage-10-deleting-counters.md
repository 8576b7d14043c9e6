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

A later trial found that each try first removed as much as it had room for, and undid that. The next try then waited for the store, so a small cell refused for 10 s.
The command now counts before it removes: `searches::a_deletion_is_put_off_before_it_has_removed_anything`.

**Tests.** `growth::deleting_very_many_counters_stays_within_memory` now passes, and `deleting_another_cells_counters_stays_within_memory_and_merges_exactly` has a dark ship, a kill and a concurrent increment. `growth::a_key_can_be_deleted_however_many_counters_it_has`
accepts no `UNCERTAIN` any more. `erasures::an_erasure_merges_as_a_plain_deletion_does` plays random histories with rounds and deadlines both ways.
The replica's `room::not_even_a_deletion_may_pass_what_a_log_entry_holds` has the bound.

**Cost.** The store, courier files and links have a new version. Pledges take about as long as the old deletion did, and the first `DEL` gets `BEHIND` if they outlast its deadline.
The space is freed only after the keeper has heard of the erasure, and until then the key has no stored index. Of a key that is still arriving, the members that are ahead of the rest are removed
one by one, and get `OOM` if they do not fit.

**Still open.** A concurrent increment must count from the total that was deleted, so each other actor's total has to be saved before the reply, and that takes time in step with the key.
`large_keys::the_deletion_of_another_cells_counters_takes_no_longer_for_their_count` in `sessions` is expected to fail.

The test of real cells was made to demand that the first `DEL` succeeds, and failed 3 of 3 times with `BEHIND`. It now takes only that error or `UNCERTAIN`, where it took any but `OOM`.

**Tried, and undone.** Each try of the command took one step of pledges, the replica remembered where the next began, and `DEL` got `BEHIND` after half of its deadline. These are single runs on an overloaded machine:

| counters | memory | as it is | with that |
| --- | --- | --- | --- |
| 400,000 | 256 MiB | `UNCERTAIN` after 12.8 s | 5 refusals of at most 1.5 s, then `1` in 0.7 s |
| 2 million | 1 GiB | `1` after 45.4 s | 14 such refusals, then `1` in 4.0 s |

A later trial then found two faults. If another cell added to 70,000 of 200,000 counters between tries, all 20 tries were refused, where the first had succeeded (zdisks-2). And after one refused `DEL`, a transaction that
touched that key and deleted a tiny one was refused for 14 s (zdisks-1). A deletion that never ends is worse than a late one.
