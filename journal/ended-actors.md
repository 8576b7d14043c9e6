# What ended actors and small items cost

## A thousand restarts

A test of one replica had shown under 12 B for each ended actor. A running cluster, with moves between the restarts,
showed more.

| what we saw | why | what we did |
| --- | --- | --- |
| idle links at 70 times their first bytes | The window held the rise of each cell's own entry, which comes a minute after a write. It is one frame for each stretch, and not idle traffic. | The measurement waits for it, and reports it apart: 190 kB. |
| 57 B of stored knowledge for each restart | A core cell's actors are in the ranges that it serves and not in those between, so each border repeated them. | A stretch is stored as its difference from the closest of the last 16: 48 B. |
| a third of a frame's processor time in vectors | `covers` and `join` went through a generic merge of two iterators. | Equal lengths compare side by side. With a release build too, a write fell from 7.4 to 3.5 ms, and the two causes were not separated. |
| a move that took over 60 s | Its target was killed after a tenth of a second each time. It ended 5 s after the cells were left running. | The measurement lets a restarted cell end the moves that are under way. |

Not built: a table of ended actors that vectors share, in memory and between links. It is what would cut the 295 kB that
a link costs to set up and the memory of hundreds of stretches, and it changes `Vector`, which every layer reads as a slice.

## Metadata of the relief mix

It stood at 2.3% after 105 MB and 2.8% after 47 MB, against a target of 2%.

| option | saves | chosen? |
| --- | --- | --- |
| leave a run's actor out of its name, since its dot has it | 8 B of a run's 22 | yes: a version count of 0 marks it, so old rows read as they are |
| store only the count of a text's name, for the same reason | about 12 B of a document's 46 | yes |
| a new row format, with a header byte for each part and times as differences | about a fifth, counted on paper | no: `MESH KEYINFO` could no longer size a unit by itself |

It is now 1.9% after 84 MB and 1.25% after 1 GB.
