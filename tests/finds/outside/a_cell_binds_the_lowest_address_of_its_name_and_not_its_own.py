"""A depot's `client` is a name with two addresses, of which the host has one. getaddrinfo puts that one first.

The depot must listen there. The other address is the lower number; `control` makes it the higher. Needs root.
"""

from cells import *
from resolver import *

own_network()
sh("ip address add 192.168.7.5/32 dev lo")
names, m = Resolver(["192.168.7.5", "198.51.100.9" if CONTROL else "10.7.0.9"]), named_depot()
show_lookup()
number = starts_until_served(m, "192.168.7.5", 4)
verdict(number, f"start {number} served" if number else "none of 4 starts served")
