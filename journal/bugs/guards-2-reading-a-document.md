# guards-2: reading a document takes a hundred times its size

**Found by** the list of known bugs of 0.3.0.

**How it showed.** `MESH CONFLICTS` on an array of 20 MB took 3 GB, and so did a path on a document of 250 KB with one long name.

**Cause.** All children were built at once, each with its own copy of its place, and none of it was charged.

**Fix.** Children are stepped through as slots, and one with no edits is written without a place. A search hands on each match as it finds it. What a command keeps is counted by a meter. The key cannot be asked for room while its unit is borrowed, so a plan that outgrows its room starts again with twice as much, or gets `OOM`.

**Test.** `growth::no_path_takes_a_cell_far_past_its_memory`. The reproduction now peaks at 167 MiB.

**Cost.** A command that keeps over 1 MiB is planned more than once, which can double that part of its time. A write to very many matches can get `OOM`.
