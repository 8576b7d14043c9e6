# Keeping a late home's ships in their shared windows

## Problem

A home of a tag that all ships write [makes one window](shared-windows.md) for all of its ships. A window of a link's own costs about 20 times as much as taking that one.
When a home was late, its links [made their own](a-fair-queue.md#what-is-left), and so made it later still.

## Why links left

| cause | now |
| --- | --- |
| A link counted as a member for three ticks, and a window was kept for as long. A home whose queue took over 3 s for a round lost its crowd. | Members stay for 30 s. A window is kept until all have passed it, within an eighth of the links' memory. |
| A link that changed pace was in the middle of the other pace's window, and listed that part itself. | It takes the whole window, if that weighs little more than its part of the records. A frame may repeat what the peer has. |
| Records from before the first window of its pace were listed by each link. | They become a shared window too. |
| Each link counted the records that it held in full, though all hold the same ones. With 50 busy halves a share is 10 MB, and by arithmetic the storm's tag brings about 5 MB a second. A link that was full listed all that came after the last shared window, and took no rest on a thin line. | Records count less by the factor by which their last window shrank them, and by at most the number of members. A full link lists only if shared windows leave it a quarter full. |
| A link that had stopped reading for want of room took no shared window at all, since the last one ended beyond its records. | It takes those that end among them. |

The first and the fourth are shown by tests, and the others were found by reading and by counting why links listed.
