# After a crash, 0.6.0 opened a finished folder

**Found by** a model tester, on real cells of two releases.

**How it showed.** A cell was killed soon after the finish. The old program then started on its folder, and served a new form as rubbish.

**Cause.** New forms went to the log at once, and the store's version reached the disk only with the next flush.

**Fix.** `allow_format` writes and flushes the version before it allows anything. The mesh calls it before the step's effects, so the reply to the finish comes after it.

**Cost.** The mesh waits for one flush, at the finish and at a cell's first join.

## A link's data could pass the finish

The finish comes on another lane than data, and takes a flush to save. A cell that crashed in that moment could have a new form in its log, and one that did not could pass it on to an old ship. No run of real cells showed either.

**Fix.** The link itself carries a mark, ahead of any byte that follows the finish (`net/src/finish.rs`). Behind it the receiver holds back every lane that may have a stored form, until its own disk has the finish.
One mark covers fills, fetches and a leader's results. A field cell also takes a neighbour's mark for the finish, as it does a courier file's version, so a signer that it does not know cannot stop their sync.
A core cell waits for the signed settings, so a stolen ship holds up only its own link.

| option | why it was not built |
| --- | --- |
| A finish ends the cell's links, and the handshake says who has finished | Every forwarded write under way would get `UNCERTAIN`, at each cell of the fleet. |
| Every receiver finishes on the mark | A stolen ship could finish the core. |
| A cell uses new forms only once each linked peer has the finish | That peer could still pass them on to one that lacks it. |
| The old program is refused every folder of a crashed cell | A crash is the likeliest reason to go back. |

**Cost.** Four bytes on each connection. At the finish, requests between two cells may wait for one flush.

**Limit.** A cell whose disk refuses the finish holds nothing back, since it must go on forwarding. It stores nothing then, and tries again in each step of the mesh.

**Tests.** `the_old_program_refuses_the_folder_of_a_cell_that_was_killed_right_after_the_finish` in `cells`, and `data_from_after_a_finish_waits_until_the_receiver_has_it_too` in `net`.
The latter replaces a marked test of `links`, whose simulated links have no handshake or pieces.
