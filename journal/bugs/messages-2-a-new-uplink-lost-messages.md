# messages-2: a field cell lost messages when its uplink stopped

**Fixed.** A clean restart of one depot lost 4 messages at two ships, whose subscribers were not told. A ship asked another depot only once the link had ended, and
nothing was kept meanwhile. Its own messages on that link were lost too.

| option | verdict |
| --- | --- |
| Close the subscribers | Honest, but a clean stop is no fault. |
| Hand over before a stop | A link also ends when a move leaves no need for it. Both uplinks would send the same messages for a while. |
| **Number the messages, keep the last 10 s, and send again what the other end lacks** | Chosen. It covers a killed uplink too. |

The test is `messages::a_ship_that_changes_its_uplink` in `crates/core/session`.
