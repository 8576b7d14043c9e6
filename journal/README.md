# Journal

Each file here records a decision: the problem, the options with their numbers, and what failed. A file tells of its own time, and [the docs](../README.md#docs) say how things are now.
This page lists the key ones.

| folder | what it holds | names |
| --- | --- | --- |
| [`bugs/`](bugs) | a bug's cause, its state and its test | Most are `GROUP-N-symptom.md`, where the group is the area or the round of testing that found it. Those that were found in 0.8.0 have `open-` in front, whether or not they are mended. Some have `found-`, and some only a symptom. For `storm-2` in the [known issues](../docs/known-issues.md), try `ls bugs/*storm-2-*`. A start such as `P27` or `X25` is a row of [the list of promises](promise-list.md). |
| [`alternatives/`](alternatives) | what was built and not kept | Each is named for its idea. A `.patch` is against the code of its time, and a `.rs` is an experiment. Search the journal for its name to find the verdict. |

## Data and merging

- [what-merges-define](what-merges-define.md): Which surprises of a merge are limits, and which are bugs.
- [units-and-derived-indexes](units-and-derived-indexes.md): Keys hold units, and their indexes are derived in memory.
- [documents-as-text](documents-as-text.md): Documents stay text, and are not stored as trees.
- [exact-numbers](exact-numbers.md): Sums are exact, and still round as in Redis.
- [cheap-resets](cheap-resets.md): What makes a reset of a shared counter cheap.
- [expiry](expiry.md): Which writes a deadline covers.
- [the-rule-for-deadlines](the-rule-for-deadlines.md): One rule says when a write ends.
- [final-removals](final-removals.md): A removal that beats concurrent writes.
- [stock](stock.md): Stock is divided into shares, so that it cannot be issued twice.
- [streams](streams.md): Streams and lists need no new merge rule and no tombstones.
- [queries](queries.md): Each cell derives its own indexes, and none is sent.
- [rounds-by-roll-call](rounds-by-roll-call.md): How collection hears from replicas that are never online together.

## Storage

- [pairing-keys-with-knowledge](pairing-keys-with-knowledge.md): No reader may see a key as less than its knowledge covers.
- [one-account-of-room](one-account-of-room.md): What may use a disk's last room.
- [log-lanes-and-direct-writes](log-lanes-and-direct-writes.md): The log has one counter for all threads, and direct writes.
- [store-follows-by-epochs](store-follows-by-epochs.md): The store follows the log by epochs, from the cache.
- [one-sync-a-commit](one-sync-a-commit.md): One sync for each commit, and why that was undone.
- [large-keys](large-keys.md): Large keys have stored indexes and packed rows.
- [one-lookup-for-a-cold-key](one-lookup-for-a-cold-key.md): A command's thread reads the page cache without waiting, and only the disk's reads are handed over.
- [memory-budget](memory-budget.md): The memory budget goes by what the kernel counts.
- [damage](damage.md): Damage is handled as a drop, followed by a join.
- [full-disks](full-disks.md): How a disk is kept from filling.
- [a-field-cells-own-room](a-field-cells-own-room.md): A field cell keeps the end of its disk for its own writes.

## Sync and links

- [a-fair-queue](a-fair-queue.md): Why a moved shared tag collapsed, and what is left of that.
- [a-late-crowd](a-late-crowd.md): How a late home keeps its ships in shared windows, and why the model stays.
- [journals-of-changes](journals-of-changes.md): A return is served from journals of dots, and not from digests.
- [finding-removals](finding-removals.md): The receiver finds removals from a rateless sketch.
- [differences-of-documents](differences-of-documents.md): Documents cross as differences, though the sender keeps no old versions.
- [whole-keys](whole-keys.md): A key shows only whole.
- [replicating-on-a-beat](replicating-on-a-beat.md): Replication runs on one beat.
- [shipping-the-log](shipping-the-log.md): Why homes do not ship their log to each other.
- [compression](compression.md): Each link has one zstd stream, and no dictionary.
- [link-pacing](link-pacing.md): Bulk data is paced from end to end.
- [link-liveness](link-liveness.md): When a link counts as dead.
- [metered-links](metered-links.md): Rates and daily quotas for a field cell's line.
- [courier-whole-state](courier-whole-state.md): A courier file holds the whole state, and its reader finds the difference.
- [what-is-sent](what-is-sent.md): How a cell knows that a write has reached a depot.

## Reads and sessions

- [session-guarantees](session-guarantees.md): What a session remembers.
- [sessions-checked-at-the-server](sessions-checked-at-the-server.md): Sessions are checked at the server, and routes are only hints.
- [floors-for-keys](floors-for-keys.md): Forwarding keeps floors for keys, and steers each request.
- [freshness-from-goals](freshness-from-goals.md): Freshness follows from goals, in place of announcements and timers.
- [one-rule-for-reads](one-rule-for-reads.md): One rule for reads holds for every command.
- [leaving-a-silent-home](leaving-a-silent-home.md): A silent home is left at once, and given up late.
- [timeouts-of-libraries](timeouts-of-libraries.md): Each connection's wait follows its client library.
- [admission](admission.md): A cell refuses on entry what it cannot answer in time.
- [wait-across-connections](wait-across-connections.md): `WAIT` belongs to the cell, and not to a connection.
- [token-receipts](token-receipts.md): Tokens outlive a disk.
- [repeated-tokens](repeated-tokens.md): What becomes of a token that has run twice.
- [feed-of-changes](feed-of-changes.md): The cursor of the feed of changes is knowledge.

## Locks, queues and messages

- [origins-of-elements](origins-of-elements.md): What a popped element makes its client wait for.
- [input-after-a-standstill](input-after-a-standstill.md): A write that its client has given up never starts.
- [held-up-work](held-up-work.md): A write that is held up never wins over a later one.
- [a-pledge-until-the-reply-has-left](a-pledge-until-the-reply-has-left.md): When a popped element counts as given.
- [deciding-in-one-place](deciding-in-one-place.md): Linked depots decide each lock and pop in one place.
- [cluster-clients](cluster-clients.md): Cluster clients go straight to a home.
- [carbons](carbons.md): A second home gets a leader's writes without a hurried sync.
- [returning-popped-elements](returning-popped-elements.md): An element leaves its queue only for a client.
- [causes](causes.md): A popped element or a message waits for the keys behind it.
- [scripts](scripts.md): How scripts, watches and messages were built.
- [judging-lost-messages](judging-lost-messages.md): The receiver judges whether messages were lost.

## The fleet

- [raft-identity-and-silence](raft-identity-and-silence.md): Raft meets a changed disk as a stranger, and is silent while idle.
- [map-diffs-and-lost-history](map-diffs-and-lost-history.md): The map travels as diffs that need no history.
- [balancer](balancer.md): The balancer plans on a model, which the routes must make true.
- [widely-held-tags](widely-held-tags.md): A tag that every field cell holds gets more homes.
- [finding-old-disks](finding-old-disks.md): How a cell finds out that its disk is old.
- [lost-disks](lost-disks.md): A lost disk is a fact that every cell keeps.
- [vitals-and-heirs](vitals-and-heirs.md): Showing a fleet's trouble, and replacing lost voters.
- [retiring-on-proof](retiring-on-proof.md): A cell is retired on proof that its writes are safe.
- [upgrades](upgrades.md): How adjacent releases link.
- [nightly-backups](nightly-backups.md): Backups share files by hard links.
- [undelete](undelete.md): Deleted keys come back without a rollback of others.

## Security

- [users](users.md): Users belong to the cluster, and not to each cell's file.
- [vouchers](vouchers.md): A field cell needs a voucher to claim another's writes.
- [certificates-never-expire](certificates-never-expire.md): Certificates never expire, and passwords stay off the cells.

## Testing and speed

- [simulator](simulator.md): What the simulator checks against.
- [one-test-world](one-test-world.md): All tests share one simulated world.
- [promise-list](promise-list.md), [promise-exceptions](promise-exceptions.md): Every promise and every exception, by number.
- [the-full-storm-after-the-speed-work](the-full-storm-after-the-speed-work.md): The first run with 2 billion keys that passed, and what stands in the way of the aims.
- [the-yardstick](the-yardstick.md): Each speed change beside 0.8.0 on one machine, where none gains.
- [threads-that-wait-beside-idle-processors](threads-that-wait-beside-idle-processors.md): How much of that is the kernel's doing.
- [the-full-storm-of-0.8.0](the-full-storm-of-0.8.0.md): Where the time went with 2 billion keys, in the run that lost increments.
- [last-checks-of-0.8.0](last-checks-of-0.8.0.md): Every run of the fault suite and of the check of promises for this release.
- [checking-from-outside](checking-from-outside.md): Answers are checked from a record of requests.
- [assumptions](assumptions.md): What is assumed of the libraries, and where that was wrong.
- [figures-of-0.8.0](figures-of-0.8.0.md): How this release was timed, beside the last and the baseline.
- [the-storm-at-full-size](the-storm-at-full-size.md): The blackout at 280 cells.
- [where-the-time-goes](where-the-time-goes.md): Where the storm's time goes.
