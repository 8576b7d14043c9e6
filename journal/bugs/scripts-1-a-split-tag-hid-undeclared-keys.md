# scripts-1: a script got CROSSSLOT for an undeclared key of its own tag

**Fixed.** After an operator had split a hash tag and a part had moved, a script that declared one key and used another of that tag got `CROSSSLOT`, and did so for good.
Only a request whose *named* keys lay in several slots had the map join their tag.

A script now counts as needing every slot of its keys' tags, so it waits for the join as a transaction does. A cell that learns of a split only as it runs the script answers `BEHIND`.
The test is `a_script_reaches_undeclared_keys_after_their_tag_was_split_and_moved`.
