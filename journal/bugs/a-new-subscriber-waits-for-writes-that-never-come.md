# A cell that subscribes anew waits for writes that never come

**Narrowed. Found by** the trial `messages` of the check of the promises, in three runs of three. It costs refusals, and gave no wrong answer.

**How it showed.** During restarts by the runbook, after splits inside a hash tag, scripts at ships got `BEHIND`: 1, 5 and 5 of about 200,000 checks.

**Cause.** A cell whose interest in a channel begins, as after its own or its depot's restart, is told the causes of the last minute's messages. Past 512 of them, each counts for its whole range.
The limit counted every dot, though there were only ten keys. A tag had been split and joined again meanwhile, so a dot that was made in one part was never known in the other. Requests there waited the 5 s that a cause may be under way.
A log of held requests showed such a cause over a whole tag, with a sequence number that the ship's replica never reached there.

**Fix.** Only each run's last write to a key is told, since it stands for the earlier ones.

**What is left.** With over 512 keys, or 4 MiB of messages in a minute, causes still widen, and a range that was joined in that minute can still refuse reads for 5 s. They could be cut down by a sounding, as guesses are.

**Test.** `many_writes_to_few_keys_are_told_as_those_keys` in `notify/past.rs`.
The trial then passed in two runs of two, each without its last mix of faults. In the second every split fell on one tag, and the build without the fix, run beside it, refused a script.
