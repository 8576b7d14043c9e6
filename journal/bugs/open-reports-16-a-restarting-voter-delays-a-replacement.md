# open-reports-16: a restarting first voter keeps a dead depot from being replaced

**Open, and no fix has been tried.** Found by a model tester, on 0.8.0, whose report follows. Its lines are those of `e39f4238`. Its scripts are in `tests/finds/reports`.

- **What happens.** Of six depots, the voter `depot-5` is killed. `depot-1` is restarted cleanly every 225 s. After 15 minutes `depot-5` is still a voter, and its 12 slots are still short of copies.
  With no restarts both were mended at the first look after 10 minutes. In another run the first voter in reach came back from a pause of 72 s, and the replacement came just 10 minutes after that.
- **The promise.** `docs/resharding.md`: a core cell that "has been out of reach for 10 minutes" gets new copies, and is replaced as a voter.
- **Cause.** The wait is counted in the memory of whichever cell runs the balancer (`core/mesh/src/balancing.rs:93`). A restart loses it, and a cell that hands that task back clears it (`:70`). The fleet's `last_heard` outlives both, and is not used.
- **It has no script,** since a run takes over 10 minutes and no setting shortens that. It was run once each way.
