# A job that rewrites 40,000 fetched keys

## Problem

A write that replaces a fetched value must merge its key, which cuts the range's knowledge in three. With the keys among 100 MB of backlog, at
2 Mbit/s, a job got `BEHIND` from 8,000 keys on, and the 9th thousand took 24 s. The limit was there because cut-up knowledge was dear.

## Options

| option | outcome |
| --- | --- |
| Only lift the limit | 24,000 keys in 35 s and slowing. The busiest depot took 66 CPU-seconds and 550 MB. No one place was to blame: goals, links, the fleet's reports and publishing each copied 50,000 stretches into a new tree, several times a second. |
| Also keep knowledge in blocks that copies share | Chosen. 24,000 keys in 18 s and 21 CPU-seconds, and all 40,000 in 32 s, with none refused. It peaks at 630 MB, so the limit still follows `--memory`. |
| Write without merging, and remove the old value when it arrives | `MESH CONFLICTS` would list a value that had been seen, for good if the slot moved. A `DEL` could not work at all. On paper. |
| Let the list vouch for the gaps between merged keys, so that they join up | Helps only if the job covers most changed keys, and turns any fault of a list into lost data. On paper. |
| Store the replaced versions' names in the key, as a hidden item | No cuts at all, and probably the right design. It changes the merge rule and the stored format, and needs its own collection. Not built. |

The runs were on a busy machine, one each. What is left grows with the stretches, because each write-back raises the cell's own entry in every one.

## Found on the way

The job first ran at four keys a second. Its pipeline had been polled while a link had yet to speak, so no fetch was started, and each read then
fetched by itself. A read that waits for a word now goes on to its fetch without being polled again.
