# ttools-11: `export` at a cluster port exits 0 with a third of the keys

**Found by** testing the operator's tools.

**How it showed.** It exported 103 of 300 keys.

**Cause.** On that port `SCAN` lists only what the cell leads.

**Fix.** `export` asks `HELLO` for the mode, and refuses that port.

**Test.** `transfer::an_export_at_a_cluster_port_is_refused` fails without the fix.

**Cost.** None.
