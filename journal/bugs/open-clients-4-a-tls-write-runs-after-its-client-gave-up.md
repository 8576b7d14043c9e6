# open-clients-4: a write that a TLS client gave up runs at a paused cell

**Fixed. Found by** a model, as tester, on 0.8.0.

**Showed as** 24 of 24 increments counting twice. redis-py's asyncio client sent `INCR` over TLS to a depot that was paused for 6 s, hung up after 5 s and sent it again.

**Cause.** The request was dated by the kernel's last data, which was the client's `close_notify`. And the cell met that goodbye only in the read after the request had run.

**Fix.** [Input is dated by its oldest byte](../input-after-a-standstill.md), and TLS reports a goodbye that it has met behind unread requests.

**Tests.** `clients::giving_up` in `cells`, and `tests/finds/clients/a_write_that_a_tls_client_gave_up_runs_at_a_paused_cell.py`.
