# returns-3: a piece goes back twice if its home is killed just after it

**Fixed. Found by** a model, when `no_piece_goes_back_twice_however_often_its_leader_restarts` came to restart a home and no longer a cell that had left.

**Showed as** one of twelve elements twice in its list.

**Cause.** A home had saved a piece, and was killed before it had sent that or noted its progress. After its start it did not serve the key yet, and so sent the piece to another home, which knew nothing of its token.

**Fix.** A cell that still holds the key waits until it serves it, and repeats the piece there.

**Left.** It still happens if the range leaves that cell while it is down, and its repeat of the piece overtakes its backlog. Marked: `nor_if_its_slot_moves_while_its_leader_is_down`.

**Test.** That one, in `one_winner::large_returns` of `sessions`.
