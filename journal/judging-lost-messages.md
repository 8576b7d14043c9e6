# The receiver judges lost messages

## Problem

A subscriber should get each message once and in order, or be closed. Three bugs broke that: [aclients-4](bugs/found-aclients-4-a-new-uplink-overtakes-messages.md),
[messages-1](bugs/messages-1-a-paused-depot-misses-messages.md) and [P74](bugs/P74-messages-go-with-their-client.md). Senders kept a table of what others might have missed, by run and channel.
It was in memory, and forgot after 5 minutes.

## Decision

Each depot keeps one number for each run, and never forgets it for its age. A number is *owed* if a later message or another depot says that it was sent.
Later messages wait for it, and if it does not come, all channels' subscribers from before it are closed.

| who says so | when | the receiver |
| --- | --- | --- |
| the run's first depot | on a new link, for what it will not send again, and after a full link | gives up at once |
| any other depot | on a new link, and 10 s after it has lost one to a depot | waits 2 s, or until the message is 10 s old |
| a ship's next message | always, but for the first after darkness | the same, and 10 s more whenever an owed one comes |
| a depot's own disk | after its restart | gives up at once |

## Options

The first four were weighed on paper.

| option | verdict |
| --- | --- |
| Any gap in the numbers is a loss | A ship's numbers have a gap after each blackout, and after each message that the core refuses. Each return would close every subscriber in the fleet. So the ship says whether a message has a predecessor. |
| Close all subscribers when any depot restarts uncleanly | Most crashes lose no message. The disk says instead whether the run was publishing, or else its last number. That costs two notes for each burst. |
| Wait 2 s at every gap | A depot's link of 5 s would close subscribers whose messages are all on their way. |
| Keep the table by channel, and widen it after 5 minutes | It spares other channels' subscribers, but needs the table on disk at every depot, and does not mend the order. |
| **Numbers, with waits** | Chosen. It replaces that table, the list of overtaken numbers and the map of carriers. |

## Cost

- A depot that has missed a message closes the subscribers of all channels, not only of that one. A gap names no channel.
- After a fault, a ship's messages can wait 10 s at a depot before their subscribers are closed.
- Protocol 8 has three more messages: `PublishNext`, `Had` and `Away`.

## What went wrong

A random history (seed 144 of `through_faults_a_subscriber_…`) left a subscriber open without a ship's last eight messages. Two depots were holding them for an earlier one when a third returned, and a new link
was sent only those that had had their turn. It is now sent the held ones too.

Seed 312 left a ship's subscriber open. Its uplink had restarted, and took every loss from before its start for a message that it had passed on. It now does so only for what the first depot to link
had had for 5 s. Closing for all of them would close ships' subscribers at each clean restart.

In seed 356 a depot that had crashed told all others, but not the ships that turned to itself.

## Left

- A dark ship's own messages are owed to nobody, and its subscribers are owed none.
- A gap that a ship reports closes every channel, so it is believed only of a user who may use them all. Other users' overtaken messages close their subscribers when they come, after later ones.
- A depot that is down tells only when it is back, has a new disk or is retired (`messages::…of_a_depot_that_stays_down` is expected to fail). To the others it looks like one that has published nothing.
  They could know only if `PUBLISH` waited for another depot, and was refused in a cut. Or each depot that is away would close the whole fleet's subscribers, again and again for new ones.
- One whose disk has failed cannot note that it publishes, and goes on all the same.
- One that crashes after a script's write and before its reply may not have noted that script's message.

## The first message of a burst

A depot that crashed within one sync of its first message after a quiet second told nobody, since the note was written as the message left. The note is now logged as the message is queued, and the publisher's reply waits for it.
That costs one sync for each burst, and `UNCERTAIN` on a stuck disk. The message itself does not wait. A full disk takes the note from its reserve, and then leaves it, so it is written once.

Leaving the run open from its first message on needs no wait after that one. But each crash of a depot that had ever published would then close all subscribers.

## A depot that is lost for good

Only its disk could have told of messages that it gave to nobody. So each cell closes its own subscribers of channels when it hears that a depot's disk is lost, which a retirement by force includes.
Closing them whenever a depot is away for 10 s would tell sooner, but most such depots have lost no message.

## A script that builds the word

A script that gets `UNCERTAIN` counts as a publisher if its text or an argument has the word. Counting every script would close all subscribers whenever a rate limit's script gets `UNCERTAIN`,
and no reading of the text can clear BullMQ's, which call through another name. So a home undoes any other script that publishes, and sends it back. Its cell then counts it, and sends it again with a step that says so.

## A script of a user with only some channels

Its loss named all channels, and the core refused that from a field cell, or a stolen one could close every subscriber. It now names the patterns of the user's rules, one loss for each.
A depot closes the channels that match, and all subscribers of patterns. No message is new: a cell of 0.7 takes the pattern for a name.
