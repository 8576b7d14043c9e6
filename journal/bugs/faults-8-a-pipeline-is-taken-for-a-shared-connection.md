# faults-8: a pipeline is taken for a shared connection

**Fixed. Found by** the fault suite's `dead-home`, once.

**How it showed.** From 2.0 to 2.8 s after a home had lost power, one session at another depot got `BEHIND` at once for 14 requests. Other sessions waited, and were served.

**Cause.** A connection that goes on sending while a request waits for a silent home is taken to have many callers, and for 2.6 s none of its requests waits so.
The router judged that by when jobs reached it. But the jobs of one pipeline reach it in parts, since only a few reads leave at first. It was found by reading: nothing else refuses one session at once with those words.

**Fix.** The router goes by when the client last sent anything.

**Test.** `turning::a_pipeline_that_leaves_in_parts_is_not_taken_for_a_shared_connection` in `sessions`.
