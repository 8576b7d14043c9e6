# guards-4: small requests take a cell far past its memory

**Found by** the list of known bugs of 0.3.0.

**How it showed.** A cursor, a path with many patterns, a long path, `JSON.OBJKEYS` with repeated indexes and `COMMAND INFO` each took 600 to 1,400 MiB with 256 MiB.

**Cause.** Each was decoded or built uncharged.

**Fix.** A cursor is charged to the clients' buffers as it unpacks. `COMMAND INFO` takes 1,024 names. Paths have a limit on steps, patterns are compiled when they are first used and are charged, and so are replies and the values of random picks.

**Test.** `limits::small_requests_that_would_take_much_are_refused`, `growth::no_path_takes_a_cell_far_past_its_memory`. The charge for random picks has no test.

**Cost.** Those limits.
