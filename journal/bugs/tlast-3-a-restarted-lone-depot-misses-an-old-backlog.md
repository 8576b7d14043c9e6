# tlast-3: a restarted lone depot misses an old backlog

Found by testing the last fixes of 0.4.0.

**How it showed.** One depot has two ships on one range, and one of them has a backlog that is over 60 s old. After the depot restarted, default reads at the depot and at the other ship lacked that backlog
for about 2 s after its link was up.

**Cause.** The depot itself waited for the first ship's word, but told nobody. It raised that doubt only where another restarted home had spoken, and there was none. So the second ship answered.
The depot's own stale answers were the second ship's too: while the range was loading, it forwarded reads there. The first guess, that the fix of restarts-1 or merges-11 had given the backlog new grace, was wrong.

**Fix.** A home that has just started raises the doubt wherever no home that remembers has spoken. A field cell heeds it if it has just lost due writes, as before, and now also if it has just started itself.
A ship with nothing old to bring causes the doubt only until its [inventory](tlast-1-an-idle-return-refuses-reads.md) has come.

**Test.** `words::the_field_cells_of_a_lone_home_that_restarts_wait_with_it_for_a_ships_first_word`. The reproduction had stale reads in 5 of 9 restarts before, and in none of 18 after.

**Behind a relay.** A later trial found the same for a backlog that comes through a neighbour, if that restarts with the homes and links to them first (usync-6). Neighbours now tell each other their inventories too,
and a relay that has just started raises the doubt for one that has old writes. `words::homes_that_restart_with_a_relay_wait_for_the_first_word_of_the_neighbour_behind_it` shows it.
The reproduction went from stale reads for 2 s in 11 of 14 rounds to one such read in each of 2 rounds of 7, both sent within about 0.1 s of the link.

**Just after the link is up.** The other replicas had forgotten the backlog, and could not know that its link was back until they were told. Each cell now notes on disk where an overdue backlog is in reach (`goals/overdue.rs`).
For 4 s after a start, as long as an ended link still counts, reads there wait until that backlog is named again. A cell with no link answers at once. `words::homes_that_restart_with_a_relay_wait_for_its_neighbour_from_the_moment_that_its_link_is_up` shows it.
The reproduction then had stale reads in none of 14 rounds, with one home or two.

**A limit.** That moment remains if the link comes back over 4 s after the start, and within 10 s of its end. A relay also raises no doubt before the inventory has come.

**Why it cannot be closed.** Take two runs that are the same up to a moment 5 s after the backlog's link was last heard. In one that link then comes back at another cell, and in the other it stays dark. A third replica has
received the same bytes in both until word of the link has crossed to it, so it must treat a read the same in both. In the dark run it must answer, since [a link is down after 4 s](../../docs/reading-ahead.md#what-a-read-shows).
In the other it must not, since a gap of under 10 s keeps the backlog's age. So for one link's delay, one of those two promises fails, with or without a restart. A fix could only choose the other: refuse default reads for 10 s
after every loss of a link, and after every restart with one dark ship.

So the promise says that a link which was down counts again once word of it can have come. `words::a_link_that_was_down_for_five_seconds_counts_again_as_soon_as_word_of_it_has_crossed` holds it to that.

**Cost.** Within 10 s of a home's start, `STRICT` reads at the other replicas wait for about a round trip when a field cell links to it before any other home has spoken.
If a cell restarts under an overdue backlog whose source then stays dark, reads of that range wait until 4 s after the start. The note is a new row, which 0.5.0 ignores.
