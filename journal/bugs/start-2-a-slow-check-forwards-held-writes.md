# start-2: a ship whose check at start is slow forwards writes to its own keys

**This is open.** It costs refusals, and no data or wrong answer. **Found by** the check of the promises, twice, and once of those on 0.5.0.

**How it showed.** A write to a held key got `UNCERTAIN` about 6 s after its ship had restarted on a slow link.

**Cause, from one log.** The check at start took 9 s, which is past the 5 s after which a ship forwards.

**Why it is open.** It was found too late for an attempt. It has no test, since no run has been made to repeat it.
