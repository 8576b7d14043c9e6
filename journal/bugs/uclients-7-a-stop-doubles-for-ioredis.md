# uclients-7: a clean stop makes a busy ioredis client count twice

Found by testing stock clients.

**How it showed.** An app that worked for 100 ms between its turns counted 23,703 for 23,600 increments across eight restarts.

**Cause.** The process ended once the last reply was with the kernel. The client's next writes drew a reset, and Node then dropped the replies that it had not read.

**Fix.** A stop waits until a connection of ioredis or node-redis has been closed. That happens when the client closes it, or after the 2 s in which its input is thrown away.

**Test.** `stops::a_stop_waits_until_the_socket_of_ioredis_is_closed` in `sessions`.

**Cost.** Such a stop takes until the client's next turn. One that reads nothing for 2 s can still lose replies, as after any broken connection.
