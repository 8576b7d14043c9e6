# open/fixes3-2: a killed leader takes back a write that it had answered

**Fixed for the case that was shown. Two leads are open.** A model, as tester, saw it by reading [the fix of record-6](open-record-6-a-deleted-key-comes-back-with-its-killed-leader.md).

**How it showed.** In the simulator, a leader that was cut off answered a `SET` alone, and was killed before its next commit. The next leader deleted the key without having seen that write, which the first then took back.

**Cause.** A run that answers alone saves a note, which keeps its writes from being taken back. The reply did not wait for that note.

**Fix.** No reply leaves alone until the note is on disk. A held reply starts it 0.4 s before its wait ends, so that it is not late.

**Cost.** A run's first such reply waits for a commit and up to 20 ms. It gets `UNCERTAIN` if the disk stalls just then. A run whose reply was held that long takes nothing back, even if a home came in time.

**Test.** `paused_leaders::a_leader_answers_alone_only_once_its_disk_says_that_it_has`, in `sessions`. It failed before the fix.

**Leads,** by a model that read the fix. Neither has been tried.

- The note names the run's present actor, and a start looks for the write's. They differ if the actor is renewed while the reply is held.
- `awaited_without_lease` passes over dark homes and saves no note. Such a home may lead, and delete the key unaware.
