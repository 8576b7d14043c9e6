# guards-14: with no password a stolen field cell can change the map

**Found by** the list of known bugs of 0.3.0.

**How it showed.** The manual said so.

**Cause.** With no password, a field cell's requests have all rights.

**Fix.** With no password, a core cell that other hosts can link to takes no change of the map from a field cell. Requiring a password for such a cluster would have stopped ones that 0.3.0 allowed.

**Test.** `access::with_no_password_a_field_cell_on_another_host_cannot_change_the_map`.

**Cost.** In such a cluster, changes to the map must be sent to a core cell.

**What stays.** With no password the thief can use every key, since every cell serves all keys and nothing tells its requests from a client's. A core cell on loopback behind a tunnel cannot tell that its peers are remote.
