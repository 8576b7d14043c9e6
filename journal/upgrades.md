# Links between releases

**Problem.** Cells linked only if one number was equal, and four of the first five upgrades changed it. Every ship was then cut off until someone visited it, and looked merely dark.

**Handshake.** Each message begins with the earliest protocol that its sender speaks, where 0.5 had its only one, and its body with the latest. A link has the latest that both speak.
Once an upgrade is finished, a cell names the new protocol as its earliest, so one that `FORCE` left behind is `outdated`.

**The link's protocol is not enough.** A field cell speaks before it has heard the core's answer, frames are passed on, and courier files meet no handshake at all. So what may be kept or passed on is
one choice for the whole cluster: `MESH UPGRADE FINISH` writes the protocol into the [settings](users.md), which neighbours and couriers carry and no cell goes back on. A new cluster's first map has it.

**Who is old.** Each cell tells its release on its links, and the core keeps that with the fleet's other facts. A cell that has run and has never told it counts as old. One that has never run does not.

## The second build

| option | cost in CI | why not |
| --- | --- | --- |
| A patch, applied to a copy of the source | a second build of nearly all crates | It breaks with each edit near it. |
| A Cargo feature | the same | `--all-features` would turn it on in every test. |
| **Planted in the test build, as the checkers' bugs are** | none | Chosen. A release build has none of it. |

It shows that the gates work, and that this release bears a later one. It cannot show that a real next release uses them. For that the drill takes any two programs.

## Samples

Hand-written samples of some 90 messages would miss each new one. So a deserializer invents a value for every variant of every enum that a message can hold, and writes down each type's shape on the way.
Bytes alone would not show two fields of one type changing places. serde-reflection does much the same, but tells types apart by name, and a dozen of ours are called `Message`.
A rename fails the check too, though it breaks nothing. Formats with coders of their own, such as frames, have samples that are written by hand.
