"""A depot's `client` is its host name, and it has no saved address, as after an upgrade or on a new disk.

The first of two name servers is silent, and the second answers. The depot must start. `control` leaves both running. Needs root.
"""

from cells import *
from resolver import *

own_network()
sh("ip address add 10.7.0.5/24 dev lo")
names, m = Resolver(["10.7.0.5"]), named_depot()
if not CONTROL:
    names.silent = {names.SERVERS[0]}
show_lookup()
number = starts_until_served(m, "10.7.0.5", 6)
verdict(number, f"start {number} served" if number else "none of 6 starts served")
