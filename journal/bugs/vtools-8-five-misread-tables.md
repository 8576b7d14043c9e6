# vtools-8: an import misreads five kinds of table

**Found by** testing the tools. Each import ended with exit 0.

| how it showed | cause | fix |
| --- | --- | --- |
| With `--as hash --keep-last`, a field of the earlier row stayed. | Both rows were sent. | A row that a later one replaces is not sent. |
| `--encoding utf-8` stored replacement marks for Latin-1. | The decoder never fails once an encoding is named. | UTF-8 is checked as without the option, and a mark from any other decoder is refused. |
| The second header of two joined files became a key. | It begins with a byte-order mark. | The mark is passed over there, and in JSON Lines. |
| A title that equals the key column was taken for the header. | The first row with that name won. | The file is refused, with both rows named. A first fix took the later row, and a trial showed that this drops the rows of a list with a cell such as `price;tag`. |
| `'Total` kept its apostrophe in the value. | Only the key was unguarded. | So is its cell, where the import asks for the apostrophe. |

The reproducing script also wants `'007` unguarded in another column. That stays as written, since the manual says that such cells are never altered.

**Test.** `transfer::an_untidy_table_reads_like_a_clean_one_or_is_refused`.

**Cost.** None.
