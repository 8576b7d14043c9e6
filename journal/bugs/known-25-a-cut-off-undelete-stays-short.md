# A cut-off undelete left a large collection short

**Found by** a model, in the project's own journal.

**How it showed.** A second run only listed the key.

**Cause.** Nothing told such a key from one that a client had trimmed.

**Fix.** The key stores the cursor of the page that it needs.

**Test.** `a_run_finishes_the_key_at_which_an_earlier_one_was_cut_off` in `cells`.
