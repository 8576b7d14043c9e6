"""The steps of security.md for a leaked key: renew, restart, `MESH REVOKE`, at a cluster's only depot. The control has two depots."""

from cells import *

m = Net(2 if CONTROL else 1, [["{a}"]])
m.must("renew", "depot-1", "--out", m.dir + "/cells")
m.restart("depot-1")
m.sync(key="{a}sync")
time.sleep(10)
reply: str = m.ok("depot-1", "MESH", "REVOKE", "depot-1")
verdict(reply == "OK", f"REVOKE: {reply}")
