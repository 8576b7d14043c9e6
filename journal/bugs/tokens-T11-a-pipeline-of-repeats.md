# tokens-T11: a pipeline of repeats over a slow link is never answered

**Found by.** The list of known bugs of 0.3.0.

**How it showed.** At 600 ms, each resend of 30 tokens got the same 4 answers, and `UNCERTAIN` for the rest.

**Cause.** The recalls went one after another.

**Fix.** A batch's recalls leave together.

**Tests.** `once::a_pipeline_of_repeats_takes_one_round_trip` in `sessions`. It fails without the fix.

**Cost.** None.
