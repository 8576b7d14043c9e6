# clients-8: a clean stop cuts a pipeline in the middle

Found by testing stock clients.

**How it showed.** A depot got SIGTERM under pipelines of 3,000 increments. redis-py sent them again, and thousands counted twice.

**Cause.** The cell stopped its storage at once, whatever its connections had begun.

**Fix.** It first ends every session. An idle connection is closed and runs nothing more. Any other is answered to the end of its pipeline, as when a session's past is lost.

**Test.** `deadlines::a_clean_stop_runs_a_pipeline_only_if_it_answers_all_of_it`.

**Cost.** A stop under load takes 0.1 to 0.5 s longer. [sess-4](sess-4-clean-stop-doubles-a-pipeline.md) has the longer pipelines.
