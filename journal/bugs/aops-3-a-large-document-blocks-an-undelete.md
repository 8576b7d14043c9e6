# One large document blocked an `undelete`

**Found by** a model tester, on real cells. 0.6.0 did not have it.

**How it showed.** A document had grown to 12 MB by `JSON.ARRAPPEND` at a cell of 128 MiB. `KEY.REVIVE` got `OOM` in each run, and 995 later keys never came back.

**Cause.** A command may always write one value, but each edit of the document counted as a value of its own. And the tool ended at its first error.

**Fix.** The parts that a command writes of one unit count as one value, up to the limit for values. The tool lists a key that is refused for its size, goes on, and fails at the end.

**Limit.** Each edit also takes about 400 B until the store has it. So by the code, a document of hundreds of thousands of small edits can still be listed as refused. `export --backup` and `import` bring it back.

**Tests.** `one_value_within_the_limit_can_be_written_in_parts` in `replica`, and `a_key_that_does_not_fit_holds_up_no_other` in `cells`.
