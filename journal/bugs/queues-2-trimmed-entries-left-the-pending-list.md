# queues-2: trimmed entries left the pending list

**Narrowed, and the rest is stated in `docs/queues.md`.** A ship and the core read one group apart, and the stream was then trimmed. 303 of 387 entries that nobody
had acknowledged were no longer pending. Their fields were gone anyway, so no work was lost.

An acknowledgement is inferred: a side was given the entry, and has no delivery for it. Marks forget entries that have gone, so every side counted as given every such entry.
A group now notes up to which id its marks may have forgotten any, and only those count.

It still happens below that id, and where a side trimmed an entry unread and then read on. Telling those apart needs a record for each trimmed entry.
Erring the other way would bring acknowledged entries back.
