# open-outside-3: a cell whose `client` is a host name can fail at every start

**Mended.** Found by a model tester, on 0.8.0.

**How it showed.** Every start failed if the host had a new address and lookups took 150 ms, if the first name server was down, or if the name's lowest address was another host's.

**Cause.** Binding used the rule for dials, which are repeated: wait briefly, then take what is known. It also tried only the first address, after sorting them by number.

**Fix.** `Names::bind` tries each address in the system's order. If none is this host's, it waits for the lookup to end, and tries again. A saved address that works still needs no name server.

**Left.** By the code, a host that still has its old address listens there if the lookup takes over 100 ms.

**Tests.** `names::tests::a_name_is_bound_at_this_hosts_address_…` in `cellmesh-net`, and three scripts in `tests/finds/outside`.
