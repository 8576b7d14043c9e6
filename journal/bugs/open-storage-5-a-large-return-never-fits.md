# storage 5: a large pop whose answer is lost never goes back

**Fixed. Found by** a model, as tester.

**Showed as** empty lists for good, after a ship had lost the answer to a pop of 30 MB from depots of 256 MiB. The leader tried twice a second, and logged nothing.

**Cause.** The return was one script, and a push takes five times its size. So a pop could fit the room while its return never did.

**Fix.** A return goes in pieces of up to 1,024 elements or 256 KiB, each under its own token (`leaders/deciding/case.rs`). From protocol 9 on a note says how many have gone back.
A piece that is refused 20 times is logged, and then tried every 10 s. See [the decision](../a-pledge-until-the-reply-has-left.md).

**What failed.** Pieces were at first used before the upgrade's finish too. A second tester stopped a leader between two and went back to 0.8.0, which took the first piece for all: 7,168 of 40,000 jobs were left.
Until the finish a return is now one write, as it was. `a_return_is_one_write_until_…` holds that.

**Cost.** Other pops can come between two pieces. The size of a piece is now part of the stored format.

**Tests.** In `sessions`, `one_winner::large_returns`: `a_pop_that_fits_a_cells_room_…`, `no_piece_goes_back_twice_…` and `the_ids_of_a_large_return_…`.
