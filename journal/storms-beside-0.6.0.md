# Storms beside 0.6.0

Each commit ran in turn with 0.6.0, on 32 processors that ran nothing else. The storm had 6 core and 24 field cells, at 150,000 requests a second. Every run passed its check of every key.

| commit | its refusals, among 21 to 25 million requests | those of 0.6.0 | its late merges, of 18 | those of 0.6.0 |
| --- | --- | --- | --- | --- |
| `6fde8948`, with one sync a commit | 2,171, 4,571, 13,283 | 541,381, 5,867, 504,011 | 1, 0, 1 | 6, 4, 6 |
| `7e190bd6` | 108,784, 12,881, 7,756 | 1,527,296, 266,362, 374,548 | 6, 5, 4 | 6, 3, 6 |

`7e190bd6` added the second sync and the limits on memory. Its runs were worse, but so were those of 0.6.0 beside them, so they do not show what those two changes cost.
[Another entry](figures-of-0.6.0-and-0.7.0.md#070-beside-060) has the runs of the release. In its first, 139,393 refusals were `OVERLOAD`, which was not traced. The release [refuses more kinds of request so](bugs/faults-7-a-forwarded-flood-is-not-refused-in-time.md).

Beside `7462a6dc`, 0.6.0 took 43,187, 28,078 and 46,871 `SET`s a second from 50 clients, against 37,453, 43,020 and 39,063. Why it took only 22,000 beside the release is not known.

## 280 cells

`957dadf6` and 0.6.0 ran in the same way with 280 cells, of which 60 returned, at 15,000 requests a second. No run had a wrong answer.

| | `957dadf6` | 0.6.0 |
| --- | --- | --- |
| refusals | 4,648, 7,251, 2,161 | 22,387, 9,817, 104,882 |
| late merges, of 60 | 29, 25, 33 | 47, 40, 44 |
| the storm's verdict | passed, passed, **failed** | **failed**, **failed**, passed |

A failed run had a forbidden refusal or a broken load. Their logs were not kept, so they are not traced.
