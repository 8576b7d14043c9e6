"""A depot's `client` is its host name. The host gets a new address, and the name server has it, but answers after 150 ms.

The depot must start. `control` has the name server answer at once. Needs root.
"""

from cells import *
from resolver import *

own_network()
sh("ip address add 10.7.0.5/24 dev lo")
names, m = Resolver(["10.7.0.5"]), named_depot()
names.delay = 0 if CONTROL else 0.15
assert starts_until_served(m, "10.7.0.5", 1), "the first start failed"
time.sleep(1)
m.stop("depot-1")
sh("ip address del 10.7.0.5/24 dev lo; ip address add 10.8.0.5/24 dev lo")
names.answers = ["10.8.0.5"]
show_lookup()
number = starts_until_served(m, "10.8.0.5", 10)
verdict(number, f"start {number} served at the new address" if number else "none of 10 starts served")
