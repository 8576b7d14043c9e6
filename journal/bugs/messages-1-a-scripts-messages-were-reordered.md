# messages-1: a script's messages were reordered

**Fixed.** With no fault, the messages of a connection that published both plainly and from transactions or scripts came out of order: about 100 at each
subscriber in one trial of `messages`. Those of a script left from the home that ran it, and the others from the client's cell, so they took different ways.

| option | verdict |
| --- | --- |
| Each cell confirms a message before its publisher gets the reply | Every `PUBLISH` would wait for the farthest depot. |
| **A script's messages come back with its reply, and leave from the client's cell** | Chosen. They are lost with a reply that is lost. |

The test is `messages::messages_of_transactions_that_ran_elsewhere` in `crates/core/session`.
