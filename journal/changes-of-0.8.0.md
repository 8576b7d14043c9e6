# What 0.8.0 changed

[The changelog](../CHANGELOG.md) has what breaks and the headlines. This is the whole list of fixes and gains. What waits for `MESH UPGRADE FINISH` is marked †.

## Fixed

- A depot on a new disk shows as `merging`, and the sound ones no longer do. A ship's page dates its darkness by its last link to any depot.
- A cell whose time was behind after a reboot in the dark, as with no battery or a fast clock set right, lengthens the lives that it set meanwhile once it links.
- A volume that is mounted after the cell has started is no longer overwritten, and gets the writes that were taken meanwhile. Until an empty one has refilled, their keys get `BEHIND`.
- Default reads give no old value when a returning ship's depot falls silent, or while its links come up and carry nothing. A ship whose line drops large packets dials with smaller ones.
- A cell's files no longer pile up with its age. A store that has many joins them by itself.
- Released holds no longer make later changes of the map dearer †, and a change of one user no longer sends all users to each ship †.
- A ship's own dials no longer fill a thin line. A cell starts and links while its name servers are down, goes on while nothing reads its log, and starts on a volume with no inodes left.
- Others' writes no longer fill a field cell's disk so that it refuses its own.
- A list's id is given only once its job has arrived, also at a field cell, and if the ship goes dark just then †.
- A pop's element goes back to its queue if no client gets it †. A depot that was paused gives no job again.
- An entry that a group has given again stays pending until that delivery is acknowledged, beside concurrent rewinds and groups that are made anew †.
- A plain write to a held key no longer waits for another connection's decision whose leader has failed. That decision's `UNCERTAIN` comes later instead, and a write meanwhile is concurrent with it.
  A plain write still waits for a decision on its key that has got `UNCERTAIN`, as on the same or a shared connection, or while the leader is linked but late.
- Linked depots lose no `APPEND`, and a counter's first `EXPIRE` covers the increments that cross it †.
- A document's edit ends at its deadline, though a concurrent `JSON.SET $` stays †. A value that it had replaced does not come back.
- A transaction no longer passes one of its keys that waits for a large value, and its range waits with it, and a decision takes the rest of its key's transactions past a backlog.
- After `undelete`, a dark cell's deadline takes just what it had seen of a key of any size, and a hash's increments that had been reset stay so. Its assignment replaces the saved increments that it had seen, though their writer has counted on.
- A leader whose links were just reset answers no cluster client alone before a request's wait is over.
- A cluster client's replies no longer go back when a home dies to which its leader had forwarded, as for a split hash tag or while it catches up †. Such writes now wait for a second home too.
- Jedis' cluster client is answered before it resends, so its increments count once.
- A depot that is busy with other cells' work no longer refuses its own clients seconds late. A cell that was paused gives no `OVERLOAD` for that.
- A token's repeat gets its first reply while the home that ran it is down †.
- A token counts once beside a lost disk whatever the clocks say, and a write that got `UNCERTAIN` no longer comes back with a backup after its session has removed it †.
  For that, its connection is closed if the home's disk is replaced or restored before the write is settled.
- A cell whose disk has just failed no longer leaves its last answered writes out of what it tells other cells that it has.
- A depot that restarts after its disk has failed gives no old value for another minute. An idle depot now writes a note every 16 s.
  After a depot was down for a minute, its reads fetch the keys of a backlog that meets it in its first 10 s.
- Subscribers are closed when a depot's disk is lost or it is retired by force, and when a script that builds the word `publish` gets `UNCERTAIN` †. Such a script takes a second round trip if it is forwarded.
- A depot's first `PUBLISH` after a quiet second waits for one sync, and gets `UNCERTAIN` if the disk stalls †.
- A field cell keeps about 40 bytes for each element that it pops or moves, as long as it keeps a token †.
- Fewer `STRICT` reads get `BEHIND` while slots keep splitting and moving.
- A ship's slow clock no longer makes a depot write and change the map again and again to delete an expired key.
- A pipeline's takes of one stock are fetched together.
- A message overtakes no earlier write of its connection, keeps its order when a ship changes its depot †, and is not lost without its subscriber being closed.
- A trim keeps no more than it should after `XDEL` †, and a group that is made anew loses no entry that was being read, and gives none again as new †.
- Resetting a counter that many cells write no longer costs more after each restart of the fleet †. That was one cause of a return's collapse.
- A home makes and packs one window for all the ships that hold a busy range †, where it made one for each and lengthened them under load. The return of a ship that holds 1,000 tags takes a sixth of the bytes †.
- A dark cell's own row in `MESH FLEET` shows its unsent writes. `MESH STATUS` names users that restored voters may have wrong, and writes that damage gives up are saved in a file for `import`.
- A folder that `rsync --inplace` has put back counts as a copy even if its mode changed too, so it issues no stock twice.
- A depot that is stopped goes on handing over its last writes if its link drops and comes back within 3 s.
- A backlog of small keys no longer stalls a busy depot's store, and with it the depot's clients.
- `SCAN`, `KEYS`, `DBSIZE` and `INFO` read no large values, and leave the cache alone. `INFO` estimates the keys of a large store from samples.
- A large store deletes newly expired keys within two minutes, and no longer after a walk over all its keys.
- A large key merges about twice as fast at a small cell, and a cell that crashed meanwhile serves its other keys at once.

## Speed

- A busy cell near its `--memory` keeps fewer empty pages, so a backlog of small keys no longer takes one of 256 MiB past it.
- A large store under steady writes compacts about a sixth as much. A flush's few deletions had rewritten a whole level.
- A cluster client's write takes about half as long, and the relief mix costs cluster ports a fifth less processor time †. Other homes' ordinary ports now show such a write up to a [window](../docs/sync.md) later.
- A depot that cannot merge fast enough no longer makes the other homes hold their writers, as long as one keeps up. Homes also go round several that limp, ships leave one that lags on a widely held tag, and new writes between homes no longer queue behind moves.
- A long merge keeps its line: a busy tag that the ship also holds [is rationed](../docs/sync.md) †, and so is up to 15 s old there meanwhile. Give it a `MESH PRIORITY` above 0 to keep its pace.
  A busy depot compresses hardest for its thinnest links, within a share of its processors.
- A slow depot slows the clients of others far less, though a forwarded request costs [about a tenth more](beside-0.7.0.md) at full load. A depot [sends each plain request](../docs/forwarding.md) to the home that will answer first, and a late reply does not stop its connection.
  So another cell can now see two writes to different keys of one tag in either order for a moment, unless the second adds to a list, set, sorted set or stream.
- Among many busy depots, [forwarded requests travel together](../docs/forwarding.md#among-many-depots). That costs a depot's command threads 6 to 25% less, and adds a few milliseconds to each request.
- Decisions such as `SET NX` take a third less time, and a pipeline of them goes to all leaders at once. Pushes and pops through a depot that is no home are over ten times as fast.
- Many clients that wait for each reply are no longer held to 80,000 writes a second, and `make dist` builds with a profile. `cellmesh bench` has `--cluster`.
- Reads and writes of a key that was fetched ahead of a backlog no longer merge it anew each time. `INFO waits` and the report of `cellmesh storm` say where the time goes.
- A depot that is short of processor time stays 2 to 3 s behind on a small, busy tag, where its lag grew past 10 s in our trial. A range that has fallen behind between depots catches up ahead of moves.
