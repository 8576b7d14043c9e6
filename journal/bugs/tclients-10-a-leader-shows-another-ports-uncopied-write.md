# tclients-10 and tcore-4: a cluster client reads back after its leader's death, if another kind of client wrote

Found by testing stock clients and the core.

**How it showed.** It read 285, and then 280 at the next leader.

**Cause.** Replies were held for a second home only if they showed a write of the cluster port.

**Fix.** From its first cluster client on, a cell notes all the writes that it runs. The ordinary port still waits for none.

**Test.** `leaders::a_leader_shows_a_write_of_another_port_or_cell_only_once_a_second_home_has_it` and `the_ordinary_port_waits_for_no_second_home` in the `sessions` tests.

**Cost.** A cluster client's read of a hash slot that any client has just written waits for a second home.
