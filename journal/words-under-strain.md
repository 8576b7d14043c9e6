# Words under strain

**Problem.** With 280 cells on 32 cores, `--rate 30000 --hot 20000`, the merge collapsed, and half of all requests were refused. In two runs, words took 27 and 28% of the core's processor time, or over 4 processors, against 1% in the calm.
The cost was spread over all 40 depots, so it lay in the links among them. A link that lags is told its goal anew in each turn, and each goal is dated and packed for that link alone. So lateness made work, and the work made lateness.

| option | verdict |
| --- | --- |
| cheaper dating and packing | They are 26 and 22% of that thread, with no function over 9%. That cannot gain a factor. |
| a longer pause of the whole thread | A new link's first word would wait for it, and default reads wait for that word. Not built. |
| a word every 5 s between depots, as to ships | Lateness adds up along a way, and would hold up `STRICT` reads of every range on that link. Not built. |
| **a strained cell speaks on each link every 1.75 s or a turn later, and not in each turn** | That is still within the 2.5 s after which a word is late. A word that a new range waits for is not held back. |

Holding a word back is safe where the peer waits for the next, since it then counts the lateness itself.

A cell used to count as strained only once a turn began a second late, which a thread with a short time slice seldom does. Now it also does after a turn of 10 ms that waited as long for a processor, or after any of 150 ms.

**Gain.** At the preset's load, words took 3.6% of the core in the merge's second period, and the merge's refusals fell from 51,000 to 3,700. Heavy merges took 43 to 55 s, and not 79 to 97. That is one run of each, hours apart, with no other change of speed between them.
The later run also refused 106,000 writes while it loaded its first data, when other work was ending on the same disk.
