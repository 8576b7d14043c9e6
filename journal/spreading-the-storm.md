# Spreading a storm over the homes

`slowest-of-sixty.md` ended with nine of 30 homes doing most of the work at 50 Mbit/s. This is the attempt to spread it, and the first
run of the journals, the goals and the new forwarding with 90 cells on separate machines.

All times are single runs of the drill with 60 field cells at 50 Mbit/s and `--data 16GB`, on the same 46 virtual machines. They end
when the last line fell quiet, read every 2 s. The floor is 14 s.

| cells | build | quiet after | most that one home sent |
| --- | --- | --- | --- |
| 0.2.0 | release | 72 s | 2,455 MB |
| homes by hash, every sweep sampled | no link-time optimisation | over 120 s, and stopped | over 1,918 MB |
| homes by the plan, sampling rationed | the same | 72 s | 1,215 MB |
| homes by hash and referrals, sampling rationed | the same | 64 s | 1,300 MB |
| homes by the plan, sampling rationed, goals announced less often (`efe8bc9`) | release | 55 s | 1,252 MB |

There is no run of the hash alone with rationed sampling. So the times do not say how much of the gain is the plan's; the bytes suggest
that it takes a third to a half off the busiest home's sending.

## First, estimating a backlog cost more than sending it

The first run was far slower than 0.2.0. In a profile of a busy home, 19% went to `estimate::sizes` and 10% to packing batches. A home
that relays what it is still receiving begins a sweep every moment. Each was sampled, by reading 512 units and packing them at a strong
effort, while the link held one of the home's two sending turns. No small run showed it, since it needs a home with no idle time.

A cell that is short of processors now samples a link at most every 5 s, and packs the sample lightly, as it does its batches. Sampling fell
to 7%. The price is that such a cell's `backlog_bytes` can miss a new sweep for 5 s.

Reading ahead took another 16%, of which 6% announced goals to some 40 links every 25 ms. That gap now grows with the number of links.

A wrong guess: the first profile lasted 1.5 s, and blamed flushes and the write-backs of reading ahead. One of 15 s showed that both were bursts.

## Then, who serves whom

A model of the drill's real map counted a merged byte as two and a sent byte as one. It gives the busiest home's work over the mean, for
eight hashes.

| option | busiest over the mean | verdict |
| --- | --- | --- |
| A hash of both names, as in 0.2.0 | 2.0 to 2.4 | |
| Holders take turns among the homes | 2.1 | The homes of a hot slot are hot for other slots too. |
| The same, sparing the first home | 2.0 | |
| Each home passes on its own uploads, and none relays | 2.1 | Relaying is a small part, so this was not built. |
| Every field cell works out one plan from the map (chosen) | 1.6 to 2.0, mean 1.8 | It needs no message, and holds from the first frame. |
| The plan, for tags with a single holder too | 1.6 to 2.0, mean 1.75 | One moved slot then changes 8.5 other attachments instead of 3.7. |
| The best choice that a search found | 1.56 | The rest is merging, which every home of a slot must do. |
| A home with more backlog than another refers one field cell to it each second | not modelled | Built: `alternatives/referrals-by-load.patch`. |
| The balancer counts merge work | not modelled | Not built. It alone could get under 1.5. |

Referrals were faster in their one run, 64 s against 72. That is within what one slow machine does to a run, and it came after the plan was in.
They see real sizes and slow machines, which the plan cannot. Against them: they start only once backlogs are known, each switch begins a new
connection and can repeat an upload, and as built they also act on thin links, where no home is short of anything. The two do not exclude each
other. Referrals that act only at a home that is short of processors are the next thing to try.

The balancer cannot help this drill: it is off, and it leaves slots that were moved by hand alone. Moving data during a storm also adds to it. It
should instead weigh slots by their holders while cells are dark, as the plan does.

## What is left

- Field machines are as full as the homes: four cells, four emulated lines and the virtual network on four cores. On a busy home, the network and the
  host take over a third.
- At 14 Mbit/s one line got about 1 Mbit/s for its first 20 s, and ran alone for the last 9 s. The runs at 50 Mbit/s end in a like way, with
  0.2.0 too. The cause is not known.
- At 50 Mbit/s core writes had a p99 of 3.1 s and 5,115 requests were refused, while reads kept 78 ms. That points at the hold that a home puts on its
  writers when its peers merge too slowly, which a storm should not set off. It was not confirmed.
- A cell that stays attached to an old home that is still a home does not follow the plan until its backlog ends.
- The drill is slow at this size. Loading through an MTU of 1,500 gave 35 MB/s, and locating the changed keys at one cell took a minute; both are mended. Its
  checks still read every key at every replica twice through one machine, which is why these runs have 16 GB and not the 31 GB of a 30 s floor.
