# open-clients-4: a write that a TLS client gave up runs at a paused cell

**Open, and no fix has been tried.** Found by a model tester, on 0.8.0, whose report follows. Its lines are those of `e39f4238`. Its scripts are in `tests/finds/clients`.

redis-py's asyncio client sends `INCR` over TLS to a depot that is paused for 6 s. It hangs up after 5 s and sends it again. Both run: 24 of 24.
On the plain port it counts once. So it does over TLS for the plain client, which sends no `close_notify`.

**Breaks** P26, and `clients.md`: "Nor does one that has waited 4 s for redis-py … as at a paused cell." It is not X26: the write had not begun.
**Cause.** `runtime/server/src/clients/client.rs:136` and `:172` date the request by the kernel's last data, which is the `close_notify`. go-redis should meet it too (not run).
**Script.** `a_write_that_a_tls_client_gave_up_runs_at_a_paused_cell.py`.
