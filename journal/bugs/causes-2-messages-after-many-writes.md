# Messages after many writes

**Fixed.** All cases come from a model's fix of [wdecide-1](found-wdecide-1-causes-hold-up-bystanders.md). Where keys are too many to name, one must forget some or cover their ranges, and that fix forgot.

**How it showed.** A client wrote 100 keys and published. After 58 of 60 messages, the subscriber's read at another depot lacked one.

| what was forgotten | now |
| --- | --- |
| All but a connection's last 64 writes | 256 are named. For the rest, the message names the connection's last write in each range. `WAIT OWN` keeps those anyway, so a write pays only for noting its run. |
| All but 8 writes, once a message on any channel had named them | A message names its connection. A cell that hears it is told the causes of that connection's earlier messages, once. |
| All but the newest 256 causes, for a late subscription | 512 are named, and the rest count for their ranges. |
| The causes beyond 4 MiB in a minute | They count for their ranges, for the channels and connections that they came from. |

**Not chosen,** all on paper.

- Ranges from the 65th key on. A batch of 100 keys is common, and would stall bystanders behind a backlog.
- Each message names all that its channel has not been told. A publisher with a channel for each result would then always name ranges.
- Following all earlier messages of the publisher's *cell* needs no name for the connection. But a ship with one quiet channel would be sent the causes of all busy ones.

**No format has changed.** A cause was always a stretch, of which 0.7 reads only the start. The connection's number takes a field that 0.7 ignores.

**Cost.** A connection that writes much keeps 10 KiB in place of 2.5. After an overflow, reads of those ranges wait until their replica has the publisher's writes.

**A cell kept only about 2,000 keys a minute apart.** Beyond that the [causes](../causes.md) counted for their whole ranges, and behind a backlog each read there took a fetch.
A Bloom filter of 256 KiB for each minute now says which keys they concern.

**Tests,** in `sessions/causes.rs`: `who_has_got_a_message_or_subscribes_too_late_…` and the next two. `a_bystander_does_not_wait_for_keys_that_a_publisher_never_wrote` holds the other side.
