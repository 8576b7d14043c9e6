# open-user-U3: on a line that drops, a large key crosses once for each home

**Open, and no fix has been tried.** Found by a model tester, on 0.8.0, whose report follows. Its lines are those of `e39f4238`. Its scripts are in `tests/finds/user`.

**U3. On a line that drops, a large key crosses once for each home. New.**
`an_outbox_crosses_a_flapping_line_several_times.py [value|keys]`
- After a drop the ship often takes another home, which has none of the pieces, and begins again. This breaks P133 and P134: "its backlog crosses its link once", and "a cut loses only the pieces in flight".

| 3 MB at 50 kB/s | time | bytes sent |
| --- | --- | --- |
| an outbox, no drops | 61 s | 1.01 times |
| an outbox, down 1 s after every 10 s (two runs) | 196 and 197 s | 2.9 times |
| an outbox, all packets dropped for 8 s after every 15 s | 162 s | 1.8 times |
| one string, down 1 s after every 10 s | 149 s | 2.2 times |
| 60 small keys, the same | 74 s | 1.1 times |
| an outbox from depot to ship, the same | 75 s | 1.1 times |

- A 2 MB outbox that grew by a fifth of the line's rate showed none of its 190 entries after 150 s and 7 MB.
