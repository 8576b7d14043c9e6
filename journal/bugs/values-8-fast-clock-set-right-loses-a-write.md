# A fast clock that is set right while the machine is off leaves the cell behind

**Mended for a ship whose machine runs on until it links. Found** by testing values. 0.3.0 has it too.

**How it shows.** A ship's clock is 20 s fast while it is linked. The machine is off for 25 s, and starts in the dark with a right clock. The cell still
takes 20 s off, so its `SET k v EX 18` has expired when it reaches the depot.

**Cause.** `KeptTime::guess` keeps the last correction of a fast clock, if the result is not before the saved floor.

**Why no guess is right.** A ship whose clock is still 20 s fast, and that was off for 5 s, starts with the same note, the same clock and a new boot id.
Nothing that it can read in the dark tells the two apart. To believe the clock would put that ship 20 s ahead, where it takes live keys for expired and its
writes replace them. That loss was seen with a slow clock, in [mesh-4](mesh-4-a-restart-forgets-the-time.md). To refuse deadlines until a link returns
would stop a dark ship's writes after each reboot.

**Why no fix covers every case.** Both ships store the same deadline for `SET k v EX 18`, and the right ones differ by 20 s. Only a link that tells the time can show which ship it was.
A courier file tells nothing, since nobody knows how long it travelled. So the depot gets the same bytes from both, and must end one key 20 s early or the other 20 s late. Always taking the later time loses nothing, but
is wrong after each reboot of a dark cell whose clock is still fast.

A ship that links could mend its deadlines. That is the second option here, and needs a new format.

**Weighed.**

| option | fault |
| --- | --- |
| Hide by the earlier guess, and set deadlines by the later. | Nothing is lost. But a clock that is still an hour fast, the likelier case, makes each `EX 6` last an hour. |
| Once the true time is known, the cell moves its deadlines on by its lag, and answers no roll call until then. | This would mend it, and a clock that stood still too. A life must then say that its time was relative, or `EXPIREAT` moves as well. It also needs a walk of the whole store that survives restarts. |

The second was worked out further, and still not built. A new value of a life's form would mark it for no bytes, and capping the time in its reports would hold roll calls back. But the walk is paced, so on a full ship each key shows
as expired until its turn comes, and a short life is over before that. And a new life would also take the writes that have merged since, so a key with any of those must be passed over.

**Tried.**

| attempt | the marked history | another |
| --- | --- | --- |
| Believe the clock after a reboot. | The key lasts its time. | With a clock that is still fast, a counter of 5 with 13 s to live gives 1 to `INCR`. `clocks::a_dark_ship_whose_clock_is_still_fast_…` now guards that. |
| Once the lag is known, lengthen the life by it, in a write that runs at the old time. [The prototype](../alternatives/lengthening-guessed-lives.patch) is in the test, and is told which key. | The key lasts its time, and no longer. | If the write reaches the depot before the ship has the time, as by a neighbour or a courier, the depot shows nil and gives the name to `SET NX`. The mend comes too late. |

So the second holds only on a direct link.

**The notice.** `MESH STATUS` has `time_source`, which is `guessed` from a reboot until core cells have agreed on the time, and then `time_guess_lag_ms`, which says how far off the guess was.

## The mend

It needs no format and no walk. While the time is guessed, the replica notes in memory each key whose deadline was counted from the clock, with that reading (`replica/src/durations.rs`). `RENAME` and `COPY` pass the note on.
When core cells tell a later time, the mesh gives each such key a new life, by the old clock, unless its deadline has changed since (`mesh/src/guessed_lives.rs`). This also mends the likelier case of a machine with no battery, whose time stands still while it is off.

| until that is done, for 10 s at most | otherwise |
| --- | --- |
| The cell keeps to its guess. | Its own clients get nil for the keys whose turn has not come. |
| No link starts to sync. | A new life would cover the depot's concurrent writes, which are to outlive the deadline. |

A guess that was ahead shortens nothing: that could only lose a write.

**A wrong guess:** that holding sync back would keep a depot from ever showing such a key as expired. A link replays history in order, so the old life crosses before the new. The depot gives nil in between, as it does when any
backlog has an `EXPIRE` that has run out and then its renewal. Forcing a sweep would end that, and tear transactions.

**Tests.** In the mesh's `clocks::`: `a_key_lasts_its_time_though_…`, `that_ship_takes_no_such_key_…`, `a_lengthened_life_takes_no_write_…` and `only_the_deadlines_that_were_counted_…`. On real cells, `clocks::keys_last_their_time_…`.

**Cost.** While the time is guessed, a lock for each such write, and up to 16 MiB.

## A restart of the cell

From protocol 9 on, each note is also saved while the time is a guess, with the machine's run and what that clock would have shown at its start. A later start in the same run takes them up, and any other deletes them.
`clocks::it_does_so_though_the_ship_restarts_before_it_links` failed before. Saving alone did not mend it: the time is told before the range is served, so the notes were dropped as those of released keys.
They now wait for that. The simulator also took that restart for a reboot, since it did not keep the machine's run. It costs a second row for each such write, between a reboot and the next link to the core.

**Still open.** The notes end at their bound of about 100,000 live keys, and with another reboot, since the lag of the earlier guess is then never learned (`it_does_so_though_its_machine_restarts_again` is expected to fail).
A ship that goes only by courier or neighbours [cannot know it either](../what-merges-define.md).
