# A returning ship attaches twice

**How it showed.** In two of four traced runs, a ship with 301 tags returned for 125 kB in place of about 70 kB. The rest came five seconds after the link.

**Cause.** Its dial to the home that it prefers had failed in the dark, so it took whichever home linked first, though the preferred one
came 20 ms later. Then it went back to that one, and named every span again.

**Fix.** After four seconds or more of darkness, it waits up to 300 ms from its first link for the preferred home. A first version sought
carriers meanwhile, and so chose a carried link over a direct one.

**Tests.** `routes::a_returning_field_cell_waits_a_moment_for_the_home_that_it_prefers` in `mesh`. It fails without the fix.

**Cost.** A return begins 300 ms later if that home is out of reach. If its handshake ends later than that, as it may by satellite, the ship still attaches twice.
