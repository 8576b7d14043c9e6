# A script that names a key by its entry's id fails in a stream that is ahead of the clock

**Found by** a model, by reading the code.

**Shows as:** the script is tried again and again while the stream has another cell's id from the far future. Its time limit ends that, with an error.

**Cause.** A later try [asks for the last one's id](scripts-2-a-key-named-by-an-entrys-id.md). `XADD *` goes by the clock and passes over such an id, but an id that is asked for must be above it. So each try makes a new one, and finds a new key.

**Fix.** A later try runs an `XADD` of its own, which judges the id by the rule of `*`.

**Left.** A script that finds some 100,000 undeclared keys still reaches its time limit, since it runs twice within it. On a crowded machine, 50,000 `SET`s took 1.3 s against 1.0 s with declared keys.
100,000 passed only if declared, and 200,000 failed either way. A limit for each try would let a reply come after 4 s, when stock clients have sent the call again.
Keeping the first try's work would need the replica to commit keys that it took out of order, and the gate to judge them under locks. That was not tried.
`scripts::found_keys::a_script_that_has_the_time_for_its_declared_keys_has_it_for_found_ones` shows it, and is expected to fail.

**Test:** `scripts::found_keys::a_script_can_name_a_key_by_its_entrys_id_in_a_stream_that_is_ahead_of_the_clock` in `sessions`.
