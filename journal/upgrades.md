# Links between releases

**Problem.** Cells linked only if one number was equal, and four of the first five upgrades changed it. Every ship was then cut off until someone visited it, and looked merely dark.

**Handshake.** Each message begins with the earliest protocol that its sender speaks, where 0.5 had its only one, and its body with the latest. Cells link if the two ranges overlap. Fields may be
added at the end of a message.

**What is sent** does not depend on the link. A field cell speaks before it has heard the core's answer, frames are passed on, and courier files meet no handshake at all. So the choice is
one for the whole cluster: `MESH UPGRADE FINISH` writes the protocol into the [settings](users.md), which neighbours and couriers carry and no cell goes back on.

**For the release that next raises `PROTOCOL`:**

- Keep `OLDEST_PROTOCOL` at this release's, and send and store nothing new while `Settings::finished_protocol` is lower than its own. If there is none, it is 6.
- Once it is finished, name the new protocol as the earliest, so that a cell that was left behind by `FORCE` is `outdated`.
- Write the setting when a cluster is founded.

Nothing reads the setting in this release, since it has no earlier protocol to keep to. No fleet of two builds was run, and the wire has no saved samples yet.

**Who is old.** Each cell tells its release on its links, and the core keeps that with the fleet's other facts. A cell that has run and has never told it counts as old. One that has never run does not,
so a new cluster is finished.
