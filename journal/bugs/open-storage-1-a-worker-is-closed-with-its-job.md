# storage 1: slow clients make a cell close a worker, and its job is lost

**Fixed. Found by** a model, as tester.

**Showed as** 20 of 20 jobs lost at a depot of 256 MiB, where 700 clients left replies unread. The worker's reply passed the budget for buffers, so the worker was closed. A ship of 64 MiB lost one job of 66 MiB with no other client.

**Cause.** A claim was settled as given when its reply was made. `Connection::charge` then threw the reply away. So did any broken socket.

**Fix.** A claim lies beside its reply in the output, and is settled only when the socket has taken the last byte (`connection/unsent_claims.rs`). Any other end of the reply drops it.
`SPOP`, transactions, scripts and a ship's own pops have no pledge. So a connection that owes such a reply may pass the budget by a quarter. See [the decision](../a-pledge-until-the-reply-has-left.md).

**What is left.** Beyond that quarter the connection is still closed, and what has no pledge is lost.

**Cost.** Buffers can take an eighth of `--memory` more. The pledge of a slow reader stays until it has read.

**Tests.** In `sessions`, `one_winner::unsent`: `each_pop_is_undone_unless_the_last_byte_…`, `a_worker_gets_what_it_has_taken_…` and `a_pop_goes_back_if_its_connection_is_closed_…`.
The last also found that this closing made the count of reply bytes go back, which overflowed a subtraction in `deadline.rs`.
