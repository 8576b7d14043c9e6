# Certificates never expire, and passwords stay off the cells

## Expiry

A cell may be dark for any time, and may boot in 1970 with a flat clock battery. Either way it must get back in, since it
may hold the only copy of saved writes.

| option | verdict |
| --- | --- |
| Short lives, renewed over the link | A cell that is dark through its expiry is locked out, and the authority's key must live on a running cell. |
| Dates that our own verifier ignores | The same security as no dates, with a hand-written verifier. |
| Valid from 1970 to 9999, and shut out by the map (chosen) | Stock verification. A leaked key is ended by `MESH RETIRE`, not by waiting. |

The cost: `cellmesh renew` gives a cell a new key but does not end the old certificate. Doing so needs a serial number for
each cell in the map.

All certificates share one host name, and carry the cell's name and tier in a URI. So addresses can change without new
certificates, and the dialer checks the name after the handshake.

## Passwords

The first folders held the cluster file as it was. A stolen ship then had the admin's password, which made the limits on
its certificate pointless. Folders now hold PBKDF2 hashes. Pools authenticate on every connection, and about 20 ms each
would show, so a cell keeps a fast hash in memory once it has seen the right password.

## The HTTP port

It has no access rules of its own. Each request opens a client session, signs in with the request's password and runs
`MESH` commands, so a rule cannot be enforced for clients and forgotten for the page. A cell with no password refuses
requests that name it by anything but `localhost` or an address; otherwise a web site could rebind its own name to
127.0.0.1 and read the page.
