# tclients-11: a cluster client's consumer keeps old values after a leader's crash

**Found by** testing clients, in trying to break the fixes of [clients-1](clients-1-a-cluster-consumer-keeps-old-values.md) and [clients-6](clients-6-a-page-read-on-a-new-connection.md).

**How it showed.** A page listed keys that only their leader had. It was killed, the reads at the next leader gave nil, and those keys were never listed again.

**Cause.** A page came again only if the cell that had been asked restarted or lost a home. On the cluster port the leaders give the page.

**Fix.** A cursor keeps a *tenure* for each leader that gave a part of its last page: that cell's run, and the number of its layout. The next call, at any cell, first asks the present leaders for theirs. If one differs or
does not answer, the page comes again. Counting a leader's takeovers was rejected: its lease lapses while idle, so a slow consumer would never advance.

**Test.** `changes::a_cluster_clients_page_comes_again_at_any_cell_if_another_has_led_its_keys_since` in `sessions` fails without the fix.

**Cost.** On the cluster port, one more round trip after each page with keys, and a page again whenever a depot's link has come or gone.
