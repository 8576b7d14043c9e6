# tclients-9: a transaction of 700,000 increments outlasts redis-py's 5 s and runs twice

Found by testing stock clients.

**How it showed.** Every counter was 2, at a lone depot with no fault.

**Cause.** `EXEC` runs in one piece, so nothing can be sent meanwhile. It took about 15 µs for each command.

**Fix.** For redis-py and go-redis, a transaction of over 100,000 commands that adds or appends is refused, unless it has a token. A slower one is [undone](uclients-5-slow-commands-make-a-client-resend.md).

**Test.** `limits::a_transaction_that_a_resend_would_double_is_refused_if_it_may_outlast_its_clients_patience` in the `sessions` tests.

**Cost.** A program that sends such a transaction must split it, or send `MESH ONCE token EXEC`.
