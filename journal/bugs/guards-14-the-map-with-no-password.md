# guards-14: with no password a stolen field cell can change the map

**Found by** the list of known bugs of 0.3.0.

**How it showed.** The manual said so.

**Cause.** With no password, a field cell's requests have all rights.

**Fix.** With no password, a core cell that other hosts can link to takes no change of the map from a field cell. Requiring a password for such a cluster would have stopped ones that 0.3.0 allowed.
At first only the address that the cell listens on counted, which missed a cell that listens on loopback behind a proxy. Now `peer` counts too.
That still missed a field cell that reaches a loopback `peer` address through a tunnel. So a field cell with no password now signs in at the core with the kernel's random id of this boot, which only the same host has.

**Test.** `access::with_no_password_a_field_cell_on_another_host_cannot_change_the_map`, `with_no_password_a_field_cell_behind_a_tunnel_cannot_change_the_map`, and `a_cell_behind_a_proxy_has_remote_peers_though_it_listens_on_loopback` in `settings`.

**Cost.** In such a cluster, changes to the map must be sent to a core cell.

**What stays.** With no password the thief can use every key, since every cell serves all keys and nothing tells its requests from a client's.
`access::with_no_password_a_field_cell_on_another_host_uses_only_its_own_keys` is expected to fail. Refusing them would refuse every honest client's forwarded request.
No fix is possible, since a home gets the same bytes on the same link in these two histories:

1. The crew's application sends `SET {far}k v` to its ship, with no `AUTH`, as the cluster's users allow.
2. A thief sends that to the same ship, whose program and folder are unchanged.

Only a secret that the application has and the thief lacks can tell them apart, and that is a password.

So `provision` refuses a new cluster with no password if any cell links to other hosts. An older one warns at each start, and `ACL SETUSER default >password` gives it one without a visit to any cell.
`users::a_new_cluster_that_other_hosts_can_link_to_needs_a_password_and_an_old_one_is_warned` shows both.
