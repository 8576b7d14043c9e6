# uclients-4: a cluster client that starts before its depot has a map stays on the ordinary port

Found by testing stock clients.

**How it showed.** Its reads lacked other cluster clients' confirmed writes. After a restart its tokens ran again at the cluster ports, and 30 increments counted as 48.

**Cause.** A cell with no cluster port to name gives its ordinary one, which never says `MOVED`. A core cell with no map did that too.

**Fix.** At a core cell that knows no cluster port, and that its map has yet to hear from, `CLUSTER` waits, and then gives `NOTREADY`. Asking only for a map was not enough, since a cluster's first has no ports.

**Test.** `leaders::a_core_cell_with_no_map_names_no_ordinary_port_to_a_cluster_client` in `sessions`.

**Cost.** A cluster client cannot be made at such a cell.
