# Lead 7: many orphans can stall a leader

**Fixed. Found by** a model that reviewed the design, by reading.

**Cause.** Each case searched all open questions, at every look. All returns left at once.

**Fix.** A case knows its own questions. Cases wait in a queue, and go on only while fewer than 256 questions and 4 MiB of returns are unanswered.

**Cost.** A leader that must send its returns over a link puts back about 256 pops in each round trip.

**Test.** `one_winner::large_returns::thousands_of_orphans_…` in `sessions`.
