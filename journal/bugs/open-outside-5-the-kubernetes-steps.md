# open-outside-5: the documented commands cannot form a cluster on Kubernetes

**Open, and no fix has been tried.** Found by a model tester, on 0.8.0, whose report follows. Its lines are those of `e39f4238`. Its scripts are in `tests/finds/outside`.

**What happens.** The connection is refused, and 0 of 3 pods ever become ready. Sent to the pod's own address, the same two commands work. Now that pods get no `first-start`, this is the only documented way.

**Promise.** `docs/installing.md:45-47`.

**Cause.** `deploy/kubernetes/cluster.toml:8` has the cell listen only at the pod's address, and `kubectl port-forward` dials localhost within the pod. Besides, the two `redis-cli` lines lack `-p 7379`, and so go to 6379.

**Source.** kubernetes/kubernetes issues 72488 and 87484.

**Script.** `the_documented_port_forward_cannot_form_a_kubernetes_cluster.py`. Its pods are network namespaces, with no Kubernetes.
