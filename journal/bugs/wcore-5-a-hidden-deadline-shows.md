# A losing document's deadline showed in `TTL`, and took the winner's next save

**Found by** a model tester, on real cells.

**How it showed.** A dark ship saved a document, edited it and gave it a deadline. A depot's later text won, and had none. `TTL` still gave the ship's, so the depot's next `JSON.SET $` fell under it and expired. A hidden type's deadline did the same.

**Cause.** `TTL` counted every stored item that a deadline names. But an edit ends only with the texts under it, and a hidden type does not show.

**Fix.** `expiry/searches.rs` leaves both out. The deadline stays stored, and still takes the loser.

**Test.** `overlapping_lives::a_deadline_that_will_take_nothing_that_shows_is_no_ttl_and_takes_no_later_write` in `types`.
