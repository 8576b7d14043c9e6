# sessions-14: with no processor to spare, a reply comes after the client's timeout

From the list of known bugs. The manual had it as a known failure.

**How it showed.** A stock client sent its write again, and an increment counted twice.

**Cause.** The 2.9 s counted from when the cell read a request, which may be seconds after it came. And a write started however long it had waited, unless its client had hung up already.

**Fix.** The time counts from when the kernel received the request. No write starts that has waited 4 s for redis-py, which gives up after 5 s, or 2.9 s for go-redis, which does after 3 s. It gets `BEHIND`.

The limit holds only for clients that name one of those libraries, as both do by default. To any other, a refusal after a pause would be a held write refused for nothing.

**What is left, and why no fix is possible.** A cell that stops running between the start of a write and its reply, for the rest of the client's timeout. Compare two runs. In one the reply is late, and the client sends `INCR k` again on a
new connection. In the other the client gives up without a resend, and another client sends its own `INCR k`. The cell gets the same bytes at the same times, and the right sums are 1 and 2. Nor can it take back the first write when it finds
its client gone: it may stop just after its last look at the socket, or the reply may be lost on the way, and other clients may have read the write. Only a token tells the two runs apart.
The kernel also knows only when the *last* data came, so a client that keeps sending hides the age of its first request.

**Tests.** `deadlines::a_write_that_waited_in_the_socket_until_its_client_is_about_to_send_it_again_does_not_start`. `limits::a_write_that_is_sent_again_after_its_clients_timeout_counts_once_only_with_a_token` in the `sessions` tests shows the gap, and shows the limit.

**Cost.** One more system call for a request that follows 20 ms of silence, and a reading of the clock for each write of those two libraries.
