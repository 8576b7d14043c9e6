# silence-1: a silent depot makes overdue reads give old values

**Fixed. Found by** a record of reads under faults, on 0.7.0.

**How it showed.** A ship had sent its backlog for 80 s over a round trip of 600 ms, and its depot froze. Default reads at the other depots and at another holder first waited, and then gave values from before the blackout.

| case | old values |
| --- | --- |
| a: the ship had an idle link to another home | for up to 0.8 s, about 7 s after the freeze, in 3 of 3 traced runs |
| b: that depot was its only link | for 3.5 to 4.8 s |

**Cause of a.** The first guess was that the ship's doubt ended before its word reached the next home. A trace of each turn showed otherwise. The ship told the other homes in time that its link was failing, and they waited for its word.
But it says that only once, and moves only when the old link has ended, 4 s later. An idle link pings 4 s after it last heard, and the ping needs a round trip. So for up to 0.9 s the *sound* link had brought no bytes for 4 s. It counted as down, and the wait ended. The other holder's own idle links did the same.

**Cause of b.** A field cell dialed its other homes only once its link had ended, 3 s after reads had stopped waiting for it.

**Fix.** All three parts apply only while some write is lacked and due within 16 s.

- A field cell keeps a second home of those ranges linked, in another zone if it can (`standbys` in `mesh/src/attach.rs`). That turns b into a.
- A cell says something on each quiet link every 2.5 s, which the network acknowledges (`keep_links_heard`). So 4 s of silence means a fault again. It is a second greeting, which 0.7.0 ignores.
- The ship needs 2.5 s and a round trip to notice and say so, and its word may be behind a queue. So a home that is linked to a holder waits for what was overdue until 10 s after a depot fell silent (`Severed::turning`).

| option | why not |
| --- | --- |
| Always wait for 16 s after a depot is lost. | A holder with one link cannot tell its depot's silence from its own darkness, in which it must answer at once. |
| Dial the next home when a link falters. | 2.5 s to notice and three round trips of 600 ms come after the 4 s. |
| Count an idle link as down only once its ping is overdue. | A dark ship would then wait for up to 5.4 s. |

**Cost.** One more link for each set of homes, and about 60% more bytes than pings on each idle link, while a backlog is over 38 s old. Neither was measured.

**Tests.** `silent_depots` in `backlogs`, which has real gaps between pings. The simulator's links used to be heard all the time, which is why no seed found case a.
