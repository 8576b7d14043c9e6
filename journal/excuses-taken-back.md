# Excuses that were taken back

Before 0.6.0 the check of the promises gained excuses after runs had failed. Each hid a refusal or a delay that the manual does not allow.

| excuse | now |
| --- | --- |
| T4: a write's `BEHIND` beside a dead home, after any earlier uncertain write | Gone. A depot's `GETDEL` is still judged as forwarded, since it waits for its leader. |
| T5: a request behind a token's retry | Gone. |
| T7: a retry's `UNCERTAIN` during a clean stop, and later also after a retirement | Gone. |
| T9: `OVERLOAD` wherever `BEHIND` had an excuse | Only a flood or a crowded machine excuses it. |
| T10: `UNCERTAIN` for held keys just after `ADMIT` | Gone. |
| T11: late replies beside a slow disk; 10 s to leave a slow home; 5 s after a flood | The first is gone. The others are the manual's 2 s and 3 s. |
| T17: a missing key after any attempted `DEL` | Only after one that may have run. |

The cells have not been mended to match, so `make promises` fails more often than before.

**Not yet taken back:** T5's rewritten trial of overload, T12 in the simulator, and T16 in the drill and the fault suite. T9 also let X31 cover a write whose disk was lost while a dark ship may have it.
That stays, since X31 says just that.
