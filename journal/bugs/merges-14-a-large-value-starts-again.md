# merges-14: a large value starts again when its receiver restarts

**How it showed.** It came from the list of known bugs of 0.3.0. A value of 4 MB never reached a ship that restarted every 10 s, though 12 MB crossed.

**Cause.** The pieces were in files with no name.

**Fix.** Each value has a folder under `data/`, with a label that names its key, and a start reads those. Nothing is synced, since the frame's checksum makes a wrong piece harmless.

**Test.** `large_values::a_value_resumes_after_its_receiver_is_killed_or_stopped`. On 0.3.0, 5.0 MB cross for 3.0.

**Cost.** New folders `data/arriving-*`, at most 64 besides those in use.
