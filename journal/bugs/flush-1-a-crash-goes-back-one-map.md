# flush-1: a cell that crashes just after a change of the map starts on the map before it

**Open. Found by** the trial `flushing` in `tests/promises`, which fails when its timing meets this.

**How it showed.** `MESH FLUSH OFF` got `OK`, and both depots showed `off`. Both were then killed and started again. They showed `on` and the earlier `map_version` for about 3 s,
and a `FLUSHALL` in that time deleted the keys. The change itself came back by itself.

| killed after | went back |
| --- | --- |
| 0 to 0.3 s | 5 of 5 |
| 1 s | 0 of 1 |

0.5.1 goes back in the same way after `MESH BALANCE`, where that does no harm.

**Cause.** Not traced. It fits a cell that saves the map it goes by up to a second after the voters have saved the change, and learns of it again only once they have a leader.
Whether a change of users can go back so was not tried.
