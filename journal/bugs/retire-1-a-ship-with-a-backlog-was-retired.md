# retire-1: a ship with unsent writes was retired without `FORCE`

An operator who trusted that `OK` and wiped the ship would have lost those writes.

**How it showed.** Once, in the trial `retiring` of [the check of `6972498a`](check-18-the-check-with-messages-and-leaders.md), just after two trials with heavy load.
A ship took 500 KB behind a link that had just slowed to 20 kB/s. Its links stayed up, and 9.5 s later no depot had heard of those writes. Seven runs without that load did not show it.

**Cause.** A depot waited 3.5 s for news of unsent writes, and took none to mean that there were none. That news travels behind whatever the link has already taken.
A round trip that grows to 12 s shows the same every time. That the trial's 500 KB stood in such a queue, since TCP still took the link to be fast, is our inference from its logs.

| option | verdict |
| --- | --- |
| wait longer | Any time can be too short. |
| refuse while a link has a backlog | Its size is news of the same kind. |
| have the ship judge | One with steady writes always has some on their way, and one behind a neighbour does not know what the homes have. |
| **ask the ship what it has saved, and count that as unsent until the homes deny it** | Late news then causes only a refusal. It takes two kinds of message. |

The question goes by every depot or neighbour that has a link to the cell. With no answer in 8 s, `RETIRE` refuses. A dark cell is still judged by what was last known.

**From outside,** 8 of 22 ways then showed the old fault, the simplest with only a link of 4 kB/s. The first fix left two. It asked only for the cell's own writes, though a relay may have the last copy of a neighbour's.
And it did not ask a cell whose link ended during the wait.

**Tests.** `calls::` in `crates/core/mesh`, and `leaving::a_linked_ship_that_does_not_answer_is_not_retired`.
