# clients-2: redis-py runs a large pipeline many times over a thin link

Found by testing stock clients.

**How it showed.** A pipeline of 14 MB at a ship with 512 kbit/s timed out while it was being *sent*, and ran again every 5 s.

**Cause.** The cell read requests at the link's pace. The kernel wakes a blocked writer only when a third of its buffer is free, which took over 5 s.

**Fix.** A client that names redis-py or go-redis is read on while its requests wait, as long as half of the cell's buffers are free.

**Test.** `limits::a_client_that_would_give_up_sending_is_read_on_while_its_requests_wait_for_a_link` in the `sessions` tests.

**Cost.** Such pipelines wait in the cell's memory. One that is larger than half of the buffers can still time out.
