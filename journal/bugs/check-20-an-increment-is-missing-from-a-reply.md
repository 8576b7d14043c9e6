# check-20: an increment is missing from a later reply

**Open, and not traced.** The trial `bulk-return` of the check of promises failed 6 of 104,013 checks on `861b1188`. At one depot, increments of three or more documents gave totals that lacked one answered increment each.
Every document was right at the end, and no connection saw a total go back. Eight more runs of that build passed, and so did eight of `084a8b4a`.

The trial kills and starts two depots in turn. A depot that starts forwards some writes. If the other is then killed, those are out of reach, their connections are closed, and new ones [are not owed them](../../docs/clients.md#sessions).
The trial counts saved increments over all of a depot's connections, so it would call that a fault. That fits, but its cells' logs are not kept, and so it is a guess. Nothing was changed.
