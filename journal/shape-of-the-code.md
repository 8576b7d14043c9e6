# The shape of the code at 0.6.0

A review of 0.5.1 found its crates a clean stack, but their insides hard to enter. It asked for named states, timers in one place, wire types apart from logic,
asserted invariants and one meaning for each word. 0.6.0 did some of that, and added far more than it removed.

| in `crates/core` and `crates/runtime`, without tests | 0.5.1 | 0.6.0 |
| --- | --- | --- |
| import cycles, and the files in them | 22, 301 | 31, 398 |
| the largest: `replica`, `session`, `mesh`, `types` | 55, 45, 48, 35 | 74, 56, 55, 49 |
| kinds of message | 82 | 114 |
| of those: `mesh`, `sync`, `forward`, `ahead`, `fill` | 37, 20, 14, 11, 0 | 50, 23, 20, 11, 10 |
| fields of `goals::Source`, `connection::Session`, `Replica` | 41, 35, 26 | 58, 46, 33 |
| assertions in `ahead`, `forward`, `mesh` and `sync` | 0 | 1 |
| structs and enums called `Stretch`, `Claim`, `Standing` | 3, 4, 4 | 5, 5, 6 |

A cycle is a largest set of files of one crate that all reach each other by `use` or by a path, with re-exports followed to where the item is defined. The review counted
23 by a narrower rule, and 32 files in that of `mesh`. A kind of message is a variant of a link's enums that wraps no other such enum. Raft, notifications and the kinds of forwarded work come on top.

**Done.** Six protocol crates have a `wire` module of plain data, with saved samples. Six core crates have a `config.rs` for their timers, though many constants still stand beside their use.
The router judges a link by one enum. Tests are named by what they check, and the [glossary](../docs/glossary.md) has the coined terms. A search for repeated runs of six lines found
only signatures in the product, and one for public functions that nothing calls found none. What names an earlier release reads what that stored.

**Not done, and where to start.**

- The large cycles are one type whose `impl` is spread over many files, as `Replica` and `Session` are. Moving files cannot open them: each step must take only the parts that it touches.
  Moving one type can shrink the others. `Lane` took that of `net` from 17 files to 12, and the helpers for files in `disk` are next.
- `goals::Source` has grown. `net`, `mesh`, `ahead` and `leaders` still each judge whether a peer is there.
- `forward/wire.rs` imports `SessionId` from the router, and wire modules borrow plain data from `replica`, `query` and `types`.
- Assertions stop a cell, so none were added just before a release. Add them with a long run of the simulator.
