# open/user U2: a ship's return refuses a queue's consumers

**Found by** a model, as tester of 0.8.0.

**How it showed.** From the second second of a return, a connection that had been given a depot's own element got `BEHIND` for that queue, and an idle group's reader from the 11th. Celery exited after 12 s. With no depot's job it exited after a minute.

**Cause.** Any pop that wrote, even a group's note of an idle consumer, made a [guess](../causes.md) of all that the replica knew at the positions of its keys. A sweep that had passed an empty key, or the space before a staged one, brought in the ship's whole backlog. The queue itself then waited for that.
After the first minute a pop must wait for the ship's list by design, and a waiting one gave `BEHIND` after 7 s.

**Fix.** A guess has only [the writes of the given elements' own cells](../origins-of-elements.md), and leaves their queue out. redis-py's waiting pop goes on waiting in place of `BEHIND`.
A nil would have been a wrong answer. Closing the connection was not tried, since Celery counts its queues when it connects, and that read is refused too.

**Tests.** `who_was_given_no_element_of_a_ship_…` and `redis_pys_waiting_pop_outlasts_…` in `sessions/origins.rs`. `who_was_given_a_ships_element_…` guards the promise.

**Cost.** A new item of protocol 9, of about 12 bytes for each queue in a message of answers. redis-py's pop can outlast its timeout by as long as the list takes.

**Left.** A Celery worker that starts while its queue is overdue gets `BEHIND` for its `LLEN`.
