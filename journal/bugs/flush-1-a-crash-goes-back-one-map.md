# flush-1: a cell that crashes just after a change of the map starts on the map before it

**Fixed. Found by** the trial `flushing` in `tests/promises`, which failed when its timing met this.

**How it showed.** `MESH FLUSH OFF` got `OK`, and both depots showed `off`. Both were then killed and started again. They showed `on` and the earlier `map_version` for about 3 s,
and a `FLUSHALL` in that time deleted the keys. The change itself came back by itself.

| killed after | went back |
| --- | --- |
| 0 to 0.3 s | 5 of 5 |
| 1 s | 0 of 1 |

0.5.1 goes back in the same way after `MESH BALANCE`, where that does no harm.

**Cause.** The switch was a field of the map. A cell goes by a map as soon as it hears it, and saves at once only a version that changes its own replicas. The rest wait for its next note.
After a crash it learns of them again only once the voters have a leader.

| option | outcome |
| --- | --- |
| Go by no map until it is on disk | Every version would cost every cell a sync, and a slow disk would hold up its routes. On paper. |
| Save a map at once if it changes the switch | It narrows the gap to one sync, and does not close it. On paper. |
| Keep the switch in the table of settings, with the users | Chosen. A cell shows and uses an entry only once it is on disk, and the command returns only then. It deletes the switch's own field, change and recall. Couriers now carry it too. |

If the voters lose a part of their history and both histories have set the switch, the later one now wins, where `OFF` did. That is the operator's last word.

**Test.** `flushing::depots_that_crash_just_after_flushing_was_forbidden_do_not_allow_it_again`, in `cells`.
