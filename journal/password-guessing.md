# Slowing guesses without slowing clients

## Problem

The slow hash ran on an event loop until the right password had been seen: 12 KB of wrong ones stalled other clients for
8 s. After that a fast hash took over, and allowed 940,000 guesses a second with nothing logged.

## Options

| option | verdict |
| --- | --- |
| Delay the reply to a wrong password | Useless alone. A right one is answered at once, so silence for a millisecond is the answer, and the guesser reconnects. |
| Close the connection after a few | The same: a new connection costs microseconds. |
| Always use the slow hash | 50 sign-ins a second for the whole cell. Pools and each HTTP request sign in. |
| Lock the user or the host out for a time | A guesser, or one client with an old password, then shuts out honest ones. |
| A line for each host and user, served by one thread (chosen) | A password is looked at early only if its line is empty, and a wrong one then occupies the line. So reconnecting gains nothing, and nobody is refused. |

## The pause

An honest client waits one pause for each guessing connection that shares its host and its user, since nothing tells them
apart. With 1,000 such connections, 2 ms makes that 2 s, inside redis-py's 5 s. 10 ms would allow a fifth of the guesses,
which changes little for any password worth having, and would time that client out. Measured: 439 guesses a second on one
connection, and under 10 ms for another client's `GET` meanwhile.

Each new address would still get one early look, and IPv6 has plenty. So with 64 lines waiting, newcomers wait too.

## What was nearly missed

Passwords come in by five ways: `AUTH`, `HELLO`, HTTP, a field cell's forwarded requests, and its subscriptions. The last
was written at the same time as this, and only the changed signature of `Users::authenticate` showed it.
