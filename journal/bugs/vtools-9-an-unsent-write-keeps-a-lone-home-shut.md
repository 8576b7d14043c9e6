# vtools-9: a damaged lone home stays shut if it had an unsent write to any key of that range

**This is open, and no fix was built.** It is an outage, and no answer is wrong.

**Found by** the tester of the tools.

**How it showed.** A lone depot took a write while its ship was dark, and then dropped another key as damaged. The ship sent that key again, and the slot stayed shut.

**Cause.** A write raises the knowledge of its whole range. So the dropped place was known up to the unsent write, and no other cell can bring it back that far. The knowledge is the same if that write
was to the dropped key, and is lost. To tell the two apart, the cell would have to find each unsent write among its other keys, and one that was overwritten has left nothing. The runbook now names this case for `--accept-data-loss`.

**Test.** `damage::so_it_is_though_a_write_to_another_key_was_never_sent` in `disk`, which is expected to fail.
