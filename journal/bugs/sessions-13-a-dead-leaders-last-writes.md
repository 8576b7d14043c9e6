# sessions-13: a cluster client's answered writes are missing after their leader dies

**Fixed, but for a leader that hears no other home.** From the list of known bugs. The manual had it as an exception.

**How it showed.** A leader was killed within milliseconds of a reply, and the next leader lacked that write until the first was back.

**Cause.** A write was answered once it was on the leader's disk alone.

**Fix.** On the cluster port, a reply is held until a second home has confirmed the leader's last write to its keys' hash slots. So reads wait as writes do, and only for their own hash slot. The handover collects
from all homes in reach. If no home confirmed within 0.4 s, the reply left, which [notices](#notices) have since ended. Once all other homes are dark, nothing is held.
Most writes now reach that home as [carbons](../carbons.md).

Waiting for all that the cell had written in the range would have needed no table, but would have made every read of a busy cell wait.

A dead leader also took with it what it had read ahead of a ship's backlog. So a leader that takes over from a silent cell owes its clients every backlog that comes in reach within 5 s, key by key.

**Tests.** In the `sessions` tests, `leaders::what_a_leader_has_shown_outlives_it`, `a_new_leader_shows_what_a_dead_one_had_read_ahead_of_a_backlog` and `leaders::homes_that_confirm_nothing_hold_up_one_reply_for_a_moment_and_no_other`.

**Cost.** A write on the cluster port takes a round trip to the nearest home and that home's sync longer, and until carbons its sync between homes was not batched. 128 KiB for each leader.
After a failover beside a backlog, cluster clients wait for each key that the backlog has changed, writes too. That is the open bug [tsess-4](tsess-4-a-failover-refuses-writes-beside-a-backlog.md).

**A second model's verdict.** The argument holds for a leader with no linked home. With one linked, the 0.4 s are a choice, so that part stayed open in 0.7.0.

| weighed for that part, and not built | why not |
| --- | --- |
| Hold the reply to its deadline, and then give `UNCERTAIN` or `BEHIND` | Behind a backlog between homes, all cluster clients of a written hash slot would fail for as long as that lasts. So they would in the first seconds of a silent cut. |
| Send late keys by express, as for decisions | A home takes about 8,000 keys that way until the backlog has passed. Plain writes use that up in seconds, and decisions would then fail too. |
| Have the leader tell the homes that it answers alone | The next leader could only refuse the whole range until the dead one is back. |

## Notices

The write is saved, so an error would be false, and a resend would count it twice. It is the *read* that must be refused.

When a copy is late, the leader sends the homes a *notice*: the key's position and the dot. It goes as forwarded work, which passes a backlog, and the reply leaves once one home has taken it.
A home keeps what it lacks of those in memory and in notes, and adds them to its answer to a takeover. A cluster port then refuses whatever uses such a key, at once if the writer is down.

| choice | why |
| --- | --- |
| Positions, and whole tags for scripts | By hash slot the table would need no bound. But half a second of lateness at 7,500 writes a second touches nearly all of a leader's 410 hash slots. Past 65,536 stretches it does widen to those. |
| A message of its own, and not a part of the lease's next round | That would add up to 250 ms to each write behind a backlog. |
| The leader's log is synced first | A home would wait for ever for a write that a crash has undone. |
| The home answers before its own sync | A slow disk is a common cause of late copies. To lose the notice, every home that took it must crash within that sync, and the leader too. |
| Not a part of the lead's debt | A debt ends with its layout, and goes once its writes are out of reach. A notice must do neither. |
| Plain writes are refused too, unless the cell is dark | At first they went on, so as not to wait for a dead cell. On real cells a `DEL` then gave 1, and the value was back with its leader. An `INCR`'s reply lacks the write, and a `SET` of a counter is added to it, as in tsess-4. |
| A notice names the writer's disk | It is dropped when that disk is replaced, restored or damaged, or the cell is retired. `LostDisks::may_have_taken` would also have dropped the notices of the cell's later runs. A takeover in which the writer answers drops what that lacks. |

**Cost.** Behind a backlog between homes, a cluster client's write, or read of a written hash slot, now takes a round trip to a home where it took none. While no copy is late, a command pays one more atomic load.
A key that was only read then, in a hash slot with a late write, is refused too after the leader's death.

**On real cells.** A client wrote 80,000 values of 2 kB to a leader whose links carried 300 kB/s, in pipelines of 1,000. Each took 0.7 s on average and 1.1 s at most, on a busy machine.
After the leader's death, 336 of 1,600 reads gave the value and the rest `BEHIND`, also after both other homes had restarted. All gave the value once it was back.

**What is left.**
- A leader that is dark, or has no answer within a request's whole wait, answers alone. It must take writes, and the others cannot know.
- Notices pass to a new home only in a takeover. If all homes that had one are replaced while no cluster client comes, it is forgotten.

**Tests.** `late_copies::` in `sessions`. They replace a marked test which demanded the value itself, though no running cell has it.
