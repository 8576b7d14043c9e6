# Notifications come from history

**Problem.** A screen must follow stock that other cells change. Redis announces commands as they run, but a merged write
arrives as items, with no command.

| option | cost |
| --- | --- |
| Announce in the command path, and again in the merge path | Two paths to keep alike, and both run before the sync, so each needs a queue of its own to hold events back. Every write pays for a check. |
| Ship the command's name with each write | Bytes on every link, for a name that is lost anyway when a window sends a key once. |
| **Follow the history that links follow, and name the event from the items** | Chosen. |

History is synced, in order, and already bounded. With no subscriber it costs nothing.

The price is that events describe changes and not commands. `INCR` and `DECRBY` are both `incrby`, and writes within one
publication share an event. A frame touches items even when it does not change them, so an event can repeat. A reader
that fetches the key on each event is right in all these cases. One that counts events is not, and could not be on a
store whose links coalesce.

A subscriber that history outruns is closed. Dropping events silently would leave a screen wrong with no way to know.

Until 0.3.0 a cell announced only what it held. [Listening to other cells](notifications-at-any-cell.md) replaced that.
