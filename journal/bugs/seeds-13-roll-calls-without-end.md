# seeds-13: a keeper calls the roll at each survey, for ever

**Fixed.** Found by seed 116, once a change of timing had moved its calls into step with the check. No value was wrong.

**How it showed.** After the minute the ship still lacked the depot's last dot. Each look of the check came just after a new roll call, which is an empty write: 68 of them in 60 s.

**Cause.** A key was due by the keeper's clock, and not by the ship's, which a lone depot cannot correct. So no call could free it. Such calls come ever more seldom for the keys that a walk finds,
but the calendar's keys passed that rule by. A real cluster paid a write and two changes of the map at each survey.

**Fix.** Calls for the calendar's keys are spaced in the same way, from the second that frees none. The seed then has 15. Handing such keys to the walks was not chosen: a clock that is a second behind would then cost a large store a walk at each call.

**Tests.** `expiry::roll_calls_for_the_calendars_keys_…` in `mesh`, and the seed's script in `shrunk.txt`.
