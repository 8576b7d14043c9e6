# The names of a script's undeclared keys could take a cell past its memory

**Found by** a model, on rerunning a model tester's script.

**How it showed.** A script that read ever new keys with names of 60 KB took a cell of 256 MiB to 270 MiB before its time ran out.

**Cause.** The names are kept outside Lua for the next try, and nothing counted them.

**Fix.** Together they must fit a script's limit of memory, as declared keys must. Otherwise the script is undone with `OOM`.

**Left.** They borrow no room, so the bound holds for each script and not for all that run at once.

**Test.** `scripts::found_keys::the_names_of_found_keys_must_fit_a_scripts_memory_as_declared_ones_must` in `sessions`.
