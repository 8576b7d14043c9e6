# mesh-15: a handover is never confirmed after the voters are founded again

**Found by** the list of known bugs of 0.3.0.

**How it showed.** In the simulator a field cell stayed `Leaving` with every link up.

**Cause.** A home that still had the lost map dropped the request as outdated, and the leaver never asked again.

**Fix.** The home keeps the request while the asker's map is later. The simulator has a step `refound` for it.

**Test.** `a_handover_is_confirmed_by_a_home_that_had_a_lost_map_when_it_was_asked` in the simulator's seeds.

**Cost.** None.
