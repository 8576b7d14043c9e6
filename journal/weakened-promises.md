# Promises that were weakened

A review of 0.6.0 listed the promises that had been narrowed (W), and doubted some limits that the manual called unavoidable (L). A model that wrote none of the code judged each again for 0.7.0.
It read the manual, the journal and the tests, and ran nothing. P and X numbers are those of [the list of promises](promise-list.md).

*Sound* means that two histories show that no cell can do better. *Open* means that a fix is left to try, and the known issues have a row.

## Narrowed before 0.6.0

| | the change | now |
| --- | --- | --- |
| W2 | Nine limits replaced known bugs. | A snapshot or restored cell in the dark (L9, L10) is sound. The others are [below](#limits-that-were-doubted), and parts of three are **open**. |
| W3 | "No store can be right" gained two conditions: it waits for no link, and bounds its metadata. | Sound for L13 and L14, since the spec asks for bounded metadata. **Open** for L4. |
| W4 | A write is in reach only by links that may carry its range. | By design: the interface says so. |
| W5 | A link that was down counts only once word of it has come. | Sound: L7. |
| W6 | A commit took one sync. | Fixed: [known-12](bugs/known-12-a-lost-last-block-is-not-reported.md). |
| W7 | A cluster client's listing may be partial. | Sound for an old list of cells ([vclients-4](bugs/vclients-4-an-old-list-of-cells-misses-keys.md)). **Open** for a resting scan beside another ([known-27](bugs/known-27-a-resting-scan-misses-keys.md)). |
| W8 | A consumer had to drop a whole page. | Fixed, but after an unnoticed snapshot, which is **open** ([feed-1](bugs/feed-1-a-first-page-that-was-given-up.md)). |
| W9 | `undelete` did not finish a key that was cut off. | Fixed: [known-25](bugs/known-25-a-cut-off-undelete-stays-short.md). |
| W10 | A small disk's stall left the known issues. | Fixed: [disks-1](bugs/disks-1-merges-take-a-small-reserve.md). |
| W11 | A change of users that a retired depot signed counts only at ships. | Sound once all signers are retired. **Open** for courier files, which carry only one signature ([known-20](bugs/known-20-a-removed-user-comes-back.md)). |
| W12 | Large commands, and a restart in mid-merge, may pass `--memory`. | Narrowed, and **open**: [memory-1](bugs/memory-1-what-passes-the-budget.md). |
| W13 | Reads may fail when a depot dies or freezes. | Sound for a key whose last change only that depot has, since the other answer is an older value. **Open** as R3: nobody has shown that [the storms' refusals](leaving-a-silent-home.md) were all of that kind. |
| W14 | A token's repeat gets `UNCERTAIN` during a clean restart of the home that ran it. | Restored (P125): [W14](bugs/W14-a-repeat-during-a-clean-restart.md). The asking cell saves the reply too. |
| W15 | A depot's deciding write waits for a link. | By design: the interface says so, and the guarantees now list it. |
| W16 | The guarantees say that SIGTERM fails no request, though some failed. | Narrowed, and **open**: [overload-1](bugs/overload-1-late-reads-and-replies.md). |
| W17 | The README no longer said that a starved storm ends in refusals. | It says so again. The bug is **open**: [storm-2](bugs/storm-2-words-are-late-in-a-large-merge.md). |
| W18 | Windows of sync grew. | Those between homes are back to 75 ms. The rest is a cost, within P58. |
| W19 | An expired edit that stays became the rule. | **Open**: L19. |
| W20 | `RENAME`, `COPY` and export refuse a value that ends in parts. `EXPIRE` refuses a partial key. A large key waits at a full replica. | The first needs concurrent writers, so P27 does not cover it. The last is a cost of a full disk. The second is **open**: [vtools-6](bugs/vtools-6-damage-costs-a-whole-key.md). |

## Limits that were doubted

| | the limit | now |
| --- | --- | --- |
| L2 | A client that resends counts twice. | Sound ([sessions-14](bugs/sessions-14-a-late-reply-is-sent-again.md)), also for a pipeline that pauses during a stop ([sess-4](bugs/sess-4-clean-stop-doubles-a-pipeline.md)). The late replies that provoke it are **open**: [overload-3](bugs/overload-3-late-refusals.md). |
| L3 | Two cells win one lock or pop. | Sound across a cut, and fixed for several tags. A linked field cell and `JSON.SET NX` are the interface's. [Fixed](bugs/L3-two-depots-pop-one-element-of-a-document.md) for `JSON.ARRPOP`. |
| L4 | A dead home's last answered writes are missing until it is back. | The interface allows it for pools. For cluster clients (P24) the next leader refuses those keys, if another home was linked ([sessions-13](bugs/sessions-13-a-dead-leaders-last-writes.md)). |
| L5 | `XREAD` misses late entries, and with no group a trim takes them first. | By design: the interface has both. |
| L6 | Two depots that only a field cell joins give old values. | By design: W4. |
| L7 | Reads are old until word of a returned link has crossed. | Sound ([tlast-3](bugs/tlast-3-a-restarted-lone-depot-misses-an-old-backlog.md)). Refusing for 10 s is no way out, since the interface has reads answer at once while a link is down. |
| L8 | A field cell whose word is 80 s late is disconnected, and reads answer without it. | Fixed: [L8](bugs/L8-a-late-ship-is-shut-out.md). |
| L11 | A wrong clock makes a token's repeat count twice, or voids a new use. | Sound if the cell was off meanwhile. **Open** for a new use at a ship that runs on until it links, which needs a new form of receipts ([tokens-T8](bugs/tokens-T8-a-wrong-clock-hides-a-repeat.md)). |
| L12 | A fast clock that is set right in the dark expires keys early. | Sound while the cell is dark, for couriers and for a lone depot. **Open** for a ship that links, which could move its deadlines ([values-8](bugs/values-8-fast-clock-set-right-loses-a-write.md)). |
| L13 | A dark cell's longer life loses expired data beyond a budget. | Sound: [values-3](bugs/values-3-longer-life-loses-when-made-apart.md). |
| L14 | A long life counts a dark rate limit's expired windows. | Sound: [tvalues-3](bugs/tvalues-3-all-windows-come-back.md). |
| L19 | An expired edit shows on a concurrent `JSON.SET $`. | **Fixed since** (P35): [values-9](bugs/values-9-an-expired-edit-shows.md). |

## Narrowed since 0.6.0

A narrowing is an open bug, unless the changelog records it as a fix's cost or an upgrade step.

| | what the manual takes back | verdict |
| --- | --- | --- |
| P27 | Some server commands abort `MULTI`. Values and scripts' texts have lower limits. | Recorded. |
| P27 | A key's leaving the cache can trip `WATCH`, with no writer. | **Open.** It came with the fix for a change that was taken back. |
| P34 | `undelete` does not bring back values that had lost. | **Open**, with [its other losses](undelete.md#what-cannot-be-known). |
| P62 | After `undelete`, entries come again that a dark cell acknowledged after its last read in the dark. | **Open**, as one of a dark cell's removals: [undelete-6](bugs/undelete-6-acknowledged-entries-come-again.md). The manual was narrowed, and the code was not changed. |
| P67 | After a password is removed, a ship's open connection is refused `PUBLISH`, and forwarded keys on a new link. | **Open**: [rights-6](bugs/found-rights-6-messages-after-a-password-roll.md). Its two histories hold only while a ship proves a user by the password itself. A ticket from the core, given while the password was good, would tell them apart. |
| P67 | Restored voters can lose a new user. | **Open**: [rights-11](bugs/found-rights-11-indexes-fill-the-settings.md). |
| P74 | A transaction's or a script's messages may be lost if its client has gone, or its reply is `UNCERTAIN`. | The first is fixed: [P74](bugs/P74-messages-go-with-their-client.md). The second is **open**. |
| P74 | A stopped cell's queued messages can be lost, and after a change of uplink some come out of order. | The first now closes the subscribers: [wclients-7](bugs/wclients-7-a-new-uplink-loses-queued-messages.md). The second is **open**: [aclients-4](bugs/found-aclients-4-a-new-uplink-overtakes-messages.md). |
| P74 | A depot that has missed messages closes their subscribers only if it is back within 5 minutes. | **Open**: [messages-1](bugs/messages-1-a-paused-depot-misses-messages.md). |
| P8 | A cluster client's pipeline that comes in parts can run ahead of its own `MOVED`. | **Open** but for redis-py: [deciding-12](bugs/deciding-12-two-finds-of-a-stress.md). |
| P144 | A change of leaders in mid-command makes a cluster client's listing wrong. | **Open**: [cclients-1](bugs/found-cclients-1-a-listing-lacks-a-dead-leaders-keys.md). |
| P126 | A depot's stop takes over 15 s while writes that only it has are crossing. | The price of P125: [wcore-6](bugs/found-wcore-6-a-clean-stop-keeps-a-large-write.md). No cell can keep both on a slow link. |
| P78 | A leader is left after up to 5 s and not 1.3 s, and an unconfirmed decision gets `UNCERTAIN`. | Recorded. Far homes did not take over at all, which is fixed: [bclients-2](bugs/found-bclients-2-far-homes-decide-nothing-with-one-down.md). |
| P82, P101 | A script or query has less than 64 MiB at a small cell. | Recorded. |
| P119 | A key is merged from all backups, and left if one has seen it go. | Recorded. |
| P129 | Large work waits while another client's unsent replies hold the room, and can get `BEHIND`. | **Open**: [wroom-5](bugs/found-wroom-limits-that-refused-too-much.md). |
| P135 | Reads wait in the first minute for the writes behind a pop or a message. Decisions wait for slow links. | Recorded. |
| P135 | Other reads can wait from the 54th second, and 4 s sooner for each late link. | **Open**: [faults-5](bugs/faults-5-the-suite-on-a-crowded-machine.md). |
