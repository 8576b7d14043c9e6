# A courier file holds the whole state, and the reader finds the difference

## Problem

40 GB takes 44 hours on a ship's link. A drive has the bandwidth, but a round trip of days, so nothing in the exchange may
need an answer. The sweep does: it finds removals by asking.

## Options

| what the file holds | size | what can go wrong |
| --- | --- | --- |
| Frames from history | the changes | History does not reach back three days. |
| What the reader is believed to lack, and a fingerprint of all else | the changes, and about 8 bytes an item | The belief must be stored, and is wrong after a restore, a move, a lost drive, or at another home. The reader then rejects the file, and the cure is another trip. |
| The whole state of the field cell's ranges (chosen) | all that it holds, compressed | Nothing: it assumes nothing of the reader. |

We built only the last. A failed trip costs days, while a larger file costs minutes: a gigabyte of documents packed in
4.5 s and merged in 5.7 s on a busy machine. The second option becomes worth its state only when a field cell holds more
than a drive.

Handing the chunks to the merge as frames with an empty `base` would be right too, but a replica logs every listed item as
touched, so the reader would log and pass on the whole dataset. It compares each chunk with its snapshot first, and makes
the frames that a sweep would have sent. The frames are logged under the writer's link, so that link does not carry them
back.

## Keys

Encrypting to the reader's certificate would need every cell to know the others' public keys, through renewals made while
it was dark. Instead core cells share one key, and each field cell has only its own, derived from that by name. A stolen
ship opens and forges only its own files, and the reader applies the map's grants and retirements as a link would. The
price is that there is no courier between two field cells.

## Reaching the cell

A `MESH` command with a path would let any client with the admin's password write files on the host. `backup` and
`courier` use a local socket that checks the caller's user id. The caller opens the file and passes it over, so a cell that
systemd confines to its folder can still write to a drive. The socket has an abstract name, since a socket file makes tools
fail that copy the folder.

## A depot that is no home

It merged nothing and exited 0. It could take the range as a stray and hand it over later, but that needs the map's voters, stores a ship's
whole data on a third disk, and succeeds before any home has it. So it sends each record to one home of its ranges, and waits for that disk.

## Files of changes

With [journals](journals-of-changes.md) the second option needs no fingerprints, and a dark cell keeps what the core has confirmed anyway.
It is `--changes`, and not the default, since a refused file still costs a trip.
