# Pages that go back and forth

**Problem.** Ten depots of 1 GiB took a quarter of the peak on [machines of their own](threads-that-wait-beside-idle-processors.md). Giving pages back to the kernel took 1 to 2% of seven hosts' samples, and 4.5, 7.8 and 14.5% of the other three.
Faulting them in again took another 2 to 3% of each. Of those three, the two whose figure we have had lost a fifth and a third of their time to their hosts.

**Guess.** A late cell lends over 1 MiB for buffers. `Governor` takes that for large values, and then keeps no freed page unless two or three margins are free. So a late cell gets dearer.

**Tried.** [That room stops growing with the budget](alternatives/less-room-for-large-buffers.patch) at 512 MiB. Five overloaded depots shared five processors of a crowded machine, and the builds took turns:

    scripts/yardstick.py FOLDER PROGRAM --core 5 --regions 0 --keys 5000000 --memory 1GiB --rate 60000

| | calls of `madvise` in 14 s, thousands | µs a request |
| --- | --- | --- |
| before | 31, 21, 23 | 53, 60, 63 |
| with it | 26, 22, 25 | 52, 73, 70 |

**No gain, so it is not in the product.** Giving back took under 2% there in both, so this did not bring about what the slow hosts showed. In a like run, busy depots sat at about 880 MiB, which is where the margin begins.
They then give pages back four times a second under either rule. A call may just be dearer where a host withholds the processors that it must interrupt, which was not measured.

**Next.** Find what holds the 880 MiB when the caches are given under 600, so that a busy cell stays clear of its margin.
