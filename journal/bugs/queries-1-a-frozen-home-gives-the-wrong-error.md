# queries-1: a query that waits for a frozen depot can get the wrong error

**Open, with no test yet.** It gets the `ERR` of a query that passed its time limit, where `BEHIND` is right. So a client that retries only the documented words does not send it again.
