# open-record-7: a long pipeline runs at a paused cell after its client has hung up

**Fixed. Found by** a model, as tester, on 0.8.0.

**Showed as** 300 to 600 of 6,000 increments counting twice, in 4 of 4 rounds. redis-py had sent them to a depot that was paused for 7 s, hung up after 5 s and sent them again.

**Cause.** The hang-up was stuck behind bytes that the full socket had not taken. The cell dated its input after reading it, when the rest had just come.
Dating it rightly would not have been enough: the first refusals started the connection's clock again, so the rest counted as new.

**Fix and cost.** See [input after a standstill](../input-after-a-standstill.md).

**Tests.** `late_input` in `sessions`, `clients::giving_up` in `cells`, and `tests/finds/record/a_long_pipeline_runs_at_a_paused_cell_after_its_client_has_hung_up.py`.
