# What the slowest of sixty cells waited for

Sixty cells missed the aim at 2 Mbit/s (59.7 s against 58.8) and at 50 Mbit/s (73.8 s against 43.0). The drill shows when a line idles, but not
why. So a throwaway build logged, for each half of each link and each second, what it had waited for: a turn, credit, the network, evidence, or
something to send. It ran on three 8-core machines, with as many field cells for each home as the busiest homes of the large drill have.

We had suspected timeouts under load, credit shares and sweeps that start over. None of them showed. Five other things did. Figures are
single runs.

## A cell uploaded again

A field cell went back to its preferred home after 5 s without a backlog on its own links, while the homes were still passing its upload among
themselves. With a link of 300 kB/s between two homes, it sent 69% of 7.4 MB a second time. Now it sends none.

| option | verdict |
| --- | --- |
| A longer delay | Any delay is too short for some backlog. |
| Homes tell field cells of their own backlogs | A home that is cut off from the others has none. |
| The cell asks that home to say when it covers what the cell knows (chosen) | Leavers ask this already. An answer that took over 5 s says nothing of the writes since, so the cell asks again. |

## Four round trips of ten before the first frame

The log gave a link's first round trip as 1.2 s on a 600 ms line. The TLS library's server prefers P-384 wherever it stands in the list, so
every handshake said hello twice, and used the curve that `map-diffs-and-lost-history.md` believed to be gone. It is now left out.

A third round trip went to waiting for the core cell's welcome. That settles which connection wins when both ends dial, and lets a retired
cell hear why it is refused. A field cell now speaks at once, and waits only after a link that was refused or broke within 2 s. The price is
that a retired cell counts as linked for one round trip after each start. A cell whose slots have moved dials twice, so both savings count double.

## A capped connection crept

One cell of 24 ended after 57.9 s, and all others by 52. Its two downloads had shared the line at 200 and 40 kB/s. When the first ended, the
second took 15 s to fill the line. `steering-bbr.md` caps a connection 12% over its best rate and frees it when it grows by 8%, but headers and
losses count against the cap, so it could only ever show 5%. Noise had freed it until then. With 3%, the same drill took 53.2 s.

## A busy home gave up compression

A home that waited for processors dropped every link to the lightest useful effort, which carries 1.04 times the floor's bytes instead of 0.87.
That is right at 14 Mbit/s. At 2 Mbit/s the second strongest effort takes a thirtieth of a core and keeps over half of the gain, so thin links
now fall only that far. It was not measured by itself. With all of these changes, six cells on a busy machine carried 0.92 times
the floor's bytes instead of 1.02.

## Homes starved each other

The first home of a slot passes everything on to the other two. Those links had one turn each among seven to field cells, so the other homes'
downloads ran dry. Links to core cells now have turns of their own. With three homes and twelve cells at 50 Mbit/s, the last line fell quiet
after about 37 s instead of 41; the shorter handshakes were in that run too. With `--threads 2` on a machine short of CPU it gained
nothing, and may have lost: 49.0 to 49.2 s against 44.8 to 49.2.

## What is left

At 50 Mbit/s, 40 of the 60 lines were quiet within the aim, and the merge took 63.5 s. The drill moves neighbouring slots to neighbouring cells
with the balancer off, so nine of the 30 homes did most of the work, and a dozen were more than half idle. Those nine machines were full: about 2.1 cores
for the cell, 1.25 for the virtual network, and 0.5 taken by the host.

A profile of a home has no large part: packing 19%, flushing 12%, merging 9%, reading ahead 9%, unpacking 8%. So the next step is not a faster
merge but a better spread. A field cell could choose among its three homes by their load, instead of taking the first that answers, though
here all three were often busy. Or the balancer could count the cost of merging.
