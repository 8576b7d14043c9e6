# The parts of a split tag keep one server

## Problem

With only splits and moves, transactions at a cell that had just become a home got `BEHIND`, in three of five fault runs. A debugging build printed what each
request lacked after 2 s. On a machine with no CPU to spare, active homes were several seconds behind each other. That alone refuses nothing, since a route stays
with a server that has what it has shown.

But a tag that was split had a route for each part, for good. The new home had all of a quiet part and took it over, while the busy part stayed with the old one.
Each transaction then needed what both had just shown.

A second cause was new. To speed up the first request after a restart, a route that had never left a server judged its first round by its debt alone. With
no debt, any better replica passed, however far behind.

## Options

| option | verdict |
| --- | --- |
| Switch all parts when each has voted for the same replica | Parts in different slots prefer different homes, and a settled part does not vote. On paper. |
| Pull the parts together at the first transaction that needs both | That one still waits for the lag. On paper. |
| A part of a tag that `MULTI` uses keeps its server, and routes are joined when the slots are (chosen) | `held::a_new_home_takes_over` |

Parts can still end up apart when their server leaves. They then meet at the next join, and one transaction waits for the lag.
