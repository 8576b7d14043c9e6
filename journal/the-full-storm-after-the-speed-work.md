# The main job at its full size, after the speed work

## The question for many machines

Does the full storm now keep every increment, and what do the cheaper cold reads, forwarding and syncing gain there? 0.8.0 lost increments only at this size, and its tenth never did.
The homes of the shared tag depend on all 240 ships and 40 depots, and the cold reads on 2 billion keys. So it takes the same 61 machines as [that run](the-full-storm-of-0.8.0.md).
