# A fast clock that is set right while the machine is off leaves the cell behind

**A limit, with a notice. Found** by testing values. 0.3.0 has it too.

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

So the second holds only on a direct link. To build it, a ship must keep the keys whose lives it has set by a duration, and withhold sync and its own new time until they are mended.

**The notice.** `MESH STATUS` has `time_source`, which is `guessed` from a reboot until core cells have agreed on the time, and then `time_guess_lag_ms`, which says how far off the guess was.

**Test.** The mesh's `clocks::a_time_that_is_guessed_after_a_reboot_says_so_and_shows_its_error_once_a_link_tells_it` shows the notice.
**Expected to fail:** `clocks::a_key_lasts_its_time_though_a_dark_ships_fast_clock_was_set_right`.

**A second model's verdict.** A ship that links could be mended, so [that part is open](../weakened-promises.md#limits-that-were-doubted).

**[Judged again](../what-merges-define.md).** A fix exists for a ship that runs on until it links, so that part stays an open bug.
