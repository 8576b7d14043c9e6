# seeds-2: seven of 20,000 fresh seeds fail

**Found by** `cellmesh-sim seeds 20000 --from 1000000` on 0.5.1. The seven had five causes in the cells, and one in the simulator.

Any change to the cells shifts a seed, so a seed that passes proves little. Each cause in the cells has a test of its own, which failed before its fix.
The simulator's `seven_seeds_that_once_failed_pass` and `the_shrunk_scripts_of_seeds_that_once_failed_pass` run the seeds too. Shrinking 1018579 did not end in 50 minutes.

## A doubt ended before its word had come (1004555, 1018779)

**How it showed.** A `STRICT` read at a depot lacked a ship's write of 5 s before, where the simulator's bound was 3 s.

**Cause.** The ship's link to its home was dead, and it had an idle link to another replica. That replica raised a doubt, so others waited too. But it dropped the doubt when the ship said that the dead link had ended,
which is before the ship speaks on the next. And in 1018779 the write then arrived ahead of that word, so no goal named it. The replica took it for new, and would have announced it only half a bound later.

**Fix.** The doubt lasts until the ship has spoken, or is no longer expected to (`goals/source.rs`). An announcement that ends a doubt names every write there that the peer has not confirmed (`goals/announce.rs`).

**Tests.** In the links' `doubts`: `other_homes_wait_from_the_end_of_a_ships_dead_link_until_it_has_spoken_on_the_next` and `a_write_that_overtakes_the_word_that_ends_a_doubt_is_announced_with_that_end`.

**Cost.** After such a link has ended, `STRICT` reads at other replicas wait as long as those at the ship's next home do. That is a round trip or two, or 4 s if the word never comes.

## A restarted home took a new minute (1009967)

**How it showed.** A default read at a depot lacked an overdue write, half a second after that depot's restart. The three days before it played no part.

**Cause.** Two homes had been cut apart, while ships synced with both. Soon after they met again, one restarted. The other told it that the write was due, but also that it had only just joined the core. So the restarted one
gave that link a new minute, though it had long had the write in reach by way of a ship.

**Fix.** In the 10 s after its start, a depot gives no grace to another, and takes its dates as they are. Writes that neither can date keep the grace. Counting a depot's links to ships as time in the core would not do,
since the ship may have been linked only to the one that restarted.

**Test.** `doubts::a_home_that_restarts_gets_no_new_minute_from_one_that_only_a_ship_had_joined_it_to`.

**Cost.** If a depot returns from a long cut, and links to one that has just restarted, its backlog got no minute at any replica. That was the bug [xsync-1](xsync-1-no-minute-beside-a-restart.md).

## A doubt that never ended (1011022, 1018579)

**How it showed.** A ship disconnected an honest neighbour for withholding its word. For all the time before that, every replica had refused `STRICT` and default reads of some ranges.

**Cause.** The second fix of [reads-2](reads-2-a-dark-convoy-refuses-reads.md). A doubt dies after ten links. But one that was passed to a neighbour gave its highest level to every nearer doubt, and so began its count again.
Neighbours that synced with each other and with a depot formed a cycle. In it the mark of a link that is about to end made ships raise nearer doubts, which in turn kept that mark alive.

**Fix.** A level is passed on no nearer than it came (`goals/echoes.rs`).

**Test.** `doubts::a_doubt_ends_though_neighbours_and_their_home_form_a_cycle`.

**Cost.** None.

## A read was refused while its link was replaced (1016536)

**How it showed.** A ship answered `NOREPLICA` although all was linked. That it had released its holds 51 s before was a false lead.

**Cause.** Its link to the only home was carried, and gave way to a direct one while the read was under way. A link that ends counts as out of reach at once, also when the next connection is already there.

**Fix.** The network says that a link was replaced, and requests then wait as they do for a dial. A write that is under way still gets `UNCERTAIN`.

**Tests.** The session's `forwarding::a_read_waits_for_the_connection_that_replaces_its_only_link`, and on real sockets `a_core_cell_carries_a_link_until_the_direct_way_works`.

**Cost.** If the new connection fails too, the refusal comes about 1 s later.

## The check asked for too much (1009614)

**How it showed.** An increment counted twice. A ship ran a token, was restored from an earlier backup, ran for 9 days, and was sent the token again.

**Cause.** A token holds for 7 days of the cell's running time, and [two runs that are further apart are separate uses](../../docs/clients.md#writing-exactly-once). The simulator's clients repeated tokens of any age.

**Fix.** They no longer repeat a token that is over 7 days old if a disk was lost since it was first sent. Every reply is checked as before. The same script with 6 days is kept beside the shrunk one.
The first version spared old tokens after any lost disk, even an earlier one. A later trial showed that this was less strict, with a script that is kept too.
