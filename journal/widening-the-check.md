# Widening the check from outside

`tests/promises/` had missed what testers found in 0.6.0. A trial counts for a kind of bug only once it has failed on that release, `5b2f1610`.

    CELLMESH=… tests/promises/check.py --trials NAME --seconds 0 --seed 5

These are all the runs. Up to twelve ran side by side on a crowded machine. Seed 5 has three copies and a horizon of ten days, and seed 1 two copies and 3 s.
The figures are failed checks, of all checks. None had an excuse. The later build is taken to be `63d81e0a`, by the time at which it was made.

| kind | trial | 0.6.0 | `33a334c0` | later build | what 0.6.0 did |
| --- | --- | --- | --- | --- | --- |
| undeclared keys | `scripts` | 0 of 16,859 | 0 of 15,785 | | |
| | `undeclared`, new | **736** of 2,881 | 0 of 2,881 | 0 of 2,881 | 120 sessions' turns had wrong replies, and 616 reads gave deleted keys. |
| long pipelines | `long-pipelines`, first form | **4,676** of 9,570 | **11,298** of 25,096 | | 1,141 of 2,500 locks had a wrong number of winners. The rest were refusals. |
| | `long-pipelines`, new | **244** of 1,000 | 0 of 1,000 | 0 of 1,000 | Locks had several winners. |
| ships at 600 ms | `satellite`, first form | 0 of 7,941 | 0 of 4,689 | | |
| | `satellite`, new | **9** of 8,539 | 0 of 5,614 | **9** of 5,115 | Elements were given twice. |
| | the same, seed 1 | **5** of 7,781 | 0 of 5,399 | | The same. |
| | seed 5, three times more | | 0, 0 and 0 | **19, 14 and 9** | |
| trims and claims | `trims` | 0 of 11,776 | 0 of 8,938 | | |
| | `late-trims` | **6** of 12 | 0 of 12 | | Trims took all 4,500 late entries. |
| | `late-claims`, new | **1** of 5 | 0 of 5 | 0 of 5 | All 60 pending entries were gone. |
| queries in a build | `queries` | 0 of 11,179 | 0 of 9,231 | | |
| | `building`, first form | 0 of 6,515 | 0 of 6,211 | | |
| | `building`, new | **13** of 2,322 | 0 of 2,603 | 0 of 4,445 | Keys were listed and summed twice. |
| | the same, seed 1 | **27** of 2,327 | 0 of 2,669 | | The same. |
| messages | `messages` | **52** of 128,028 | 0 of 100,460 | | Messages were lost, and came out of order. |
| sizes | `sizes`, new | **7** of 1,298 | 0 of 1,298 | 0 of 1,298 | 16 MiB over 41 bytes did not sync in 60 s. |

The failures of `satellite` on the later build are refusals, and a new bug: [satellite-1](bugs/satellite-1-a-far-ship-refuses-pops.md).

## The first forms

- `long-pipelines` gave no client's name, so each pipeline had 2.9 s [as a whole](../docs/clients.md), and the rest of it was refused. That is all that `33a334c0` failed.
  The trial now says that it is redis-py, as in the tester's find, and any refusal still fails it. It sends two pipelines in place of five, since each now runs to its end.
  One of 500 contested locks, between depots that are 40 ms apart, takes about 25 s. 0.6.0 took 6 s, with wrong answers.
- `satellite` missed its bug because the relay opened connections at once. It now charges a round trip for TCP's handshake, in these two trials only.
- `building` had small hashes, and summed only the 100 that match. It now pads each by 200 bytes and sums all. Which of the two matters was not tried.

## Still not tried

Of the new trials only `late-claims` has a fault. `sizes` has only strings, up to 16 MiB. `undeclared` leaves out `WAIT`, backlogs and scripts that declare no key.
`late-claims`, like `late-trims`, checks nothing under a seed with a short horizon.
