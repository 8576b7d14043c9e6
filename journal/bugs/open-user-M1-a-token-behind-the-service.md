# open-user-M1: the Kubernetes setup defeats `MESH ONCE`

**Open, and no fix has been tried.** Found by a model tester, on 0.8.0, whose report follows. Its lines are those of `e39f4238`. Its scripts are in `tests/finds/user`.

**M1. The Kubernetes setup defeats `MESH ONCE`.** `a_token_counts_twice_behind_the_kubernetes_service.py`
installing.md sends clients to one Service. When a depot dies, which is when a token is needed, `once()` is connected to the next depot. That already has the first run, and runs it again.
One `DECRBY 40` took 100 to 20, with no conflict. The rule "to the same cell" is known (P13), but installing.md, `/ready` "for a load balancer" and modelling.md's "Make orders safe to send again" never mention it. A small sticky balancer stood in for the Service.
