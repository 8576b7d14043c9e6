# traced-R3 (history-5): a tag that was split and joined is refused while the map changes

From the list of known bugs.

**How it showed.** A restarted ship refused nearly all requests for such a tag, for 104 s in one run.

**Cause.** Each version of the map cut the tag's route in two and joined it again, and both steps threw away its round of probes. Only a finished round settles what is owed from before a restart.

**Fix.** Parts that would only be joined again stay one route. A route whose replicas change keeps its round too.

**Test.** `detours::a_tag_that_was_joined_again_is_served_while_the_map_keeps_changing` in the `sessions` tests.

**Cost.** None.
