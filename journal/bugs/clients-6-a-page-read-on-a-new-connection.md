# clients-6: the manual's consumer keeps old values after a silent reconnect

**Found by.** Testing clients.

**How it showed.** A ship lost a home between a page and its reads. redis-py connected again by itself and read older values at another home, and 6 of
8 keys stayed old for good.

**Cause.** The cursor already covered the page, and no stock client can keep to one connection.

**Fix.** A cursor keeps what it had before its last page, and a mark that changes when its cell restarts or gives up something that it has shown. If
the mark has changed at the next call, that page comes again. Naming the connection was rejected, since a pool would then never advance. A client that
changes cells between a page and its reads is not covered.

**Tests.** `changes::a_page_comes_again_if_its_keys_may_have_been_read_at_a_home_that_lacked_their_changes` in `sessions`. It fails without the fix.

**Cost.** A cursor grows by the ranges of its last page.
