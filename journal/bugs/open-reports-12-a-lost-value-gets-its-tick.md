# open-reports-12: a value that no depot has gets its tick

**Mended.** Found by a model tester, on 0.8.0, whose report follows. Its lines are those of `e39f4238`. Its scripts are in `tests/finds/reports`.

- **What happens.** A dark ship saves a form of 8 kB, and one bit of it goes bad on the disk. When the ship links, `MESH SENT` gives **1**, and `MESH UNSENT` is empty and `complete`. The depot has only a stand-in, and `GET` there gives `NOTREADY`.
  So the clerk is told that the paper can go, just when it is the last copy. `WAIT 1 … CORE` rightly gives 0.
  With `neighbour` the bad disk is a relay's. The ship that wrote the form still has it whole, and gives 1 too, while the convoy is dark and the depot lacks it.
- **The promise.** `docs/sent.md:23` and `:27`: 1 means that each change is on a home's disk, and "It is never 1 early".
- **Cause.** A stand-in crosses under the write's own dot, so the home confirms that dot. `core/replica/src/unsent/mod.rs:48` goes by dots alone. Nothing there looks at the cell's own lost values (`core/replica/src/lost.rs`), or hears of a home's.
- **Script:** `a_value_that_no_depot_has_gets_its_tick.py`, and with `neighbour`.

**Fix.** A field cell *doubts* each field cell's version that it lists as lost, has listed, or was asked for by a home (`replica/src/unsent/doubts.rs`). The key gives 0, and is left out of all that the cell tells neighbours about homes.
So the writer behind a relay never hears a false word, and needs no new message. The doubt ends when a home gives the payload, says that it has it, or has the write that replaced it. The question is the old one for payloads, from past their end.

**Tests.** `sent::a_value_that_damage_took_…` and `sent::a_value_that_a_relay_lost_on_its_way_…`.

**Cost.** A sent value that is damaged in the dark loses its tick until the cell links. A doubt outlives a restart only from protocol 9 on.

**Left.** A holder with the whole value that links straight to a home with only the stand-in hears that home confirm the dot, and gives 1 until the home's question for the payload comes. That is the first moments of the link.
Closing it would take a home's list of lost values ahead of each confirmation and frame, on other lanes. Marked: `sent::nor_is_it_sent_as_its_writer_links_to_homes_that_have_only_its_stand_in`.
