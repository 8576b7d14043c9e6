# guards-13: small leaks

**Found by** the list of known bugs of 0.3.0.

**How it showed.** `MESH CONFLICTS` and `MESH SCAN` named other users' keys. A password with a zero byte after it was taken, and locked the right one out. An error quoted a numeric password. Idle connections kept clients and `/health` out.

**Cause.** No filter, the padding of PBKDF2's key, the parser's own message, and no time limit.

**Fix.** Pages are filtered, such a password is wrong, the message is replaced, and strangers make way on the client and HTTP ports.

**Test.** `access::listings_of_mesh_name_only_keys_that_the_user_may_read`, `strangers_are_closed_only_when_they_crowd_clients_out`, `settings::a_password_with_a_zero_byte_after_it_is_wrong_and_locks_nobody_out`, `each_mistake_gets_an_error_that_names_it`.

**Cost.** A password may not end in a zero byte.

**Not changed.** `Recall`, `Holdings` and `Probe` need no right. The first finds only the asking cell's own tokens, and the others give dots and no keys or values. The abort on a log entry of over 4 GiB was only read, and belongs to storage-10.
