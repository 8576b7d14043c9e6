# guards-6: an overlong key breaks the core's links

**Found by** the list of known bugs of 0.3.0.

**How it showed.** A key of 200 KB with a large value closed the homes' link twice a second, for good.

**Cause.** Only a client's session checked a key's length, and an offer with that key was too large.

**Fix.** A home checks forwarded keys, and ends the link of a field cell whose frame adds such a key. One that is stored already crosses between core cells, and `DEL` takes it.

**Test.** `oversize::an_overlong_key_from_a_field_cell_ends_its_link`, `an_overlong_key_that_a_core_cell_has_crosses_and_a_field_cell_can_delete_it`, `limits::a_home_holds_a_forwarded_key_to_its_own_limit_and_deletes_one_that_is_longer`.

**Cost.** None.
