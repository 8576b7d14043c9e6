# An export that was cut before its first row imported with success

**Found by** a model tester, on real cells.

**How it showed.** The import said `imported 0 rows`.

**Cause.** Such a file had the bytes of an export that found no key.

**Fix.** A CSV export of no rows ends its header with a carriage return too, so a bare header is refused as cut short.

**Open.** A file of JSON Lines that is cut to 0 bytes still equals an empty export, also of 0.6.0. Any mark would be a line that programs which read `export --since` do not expect.

**Two histories.** `export --since` finds no change, and the manual's loop imports that file, which must succeed. Or a copy of a full export is cut to nothing, which must fail. The import gets 0 bytes in both.

**Test.** `an_export_that_is_cut_in_its_header_or_at_the_end_of_a_row_is_refused` in `cells`. `json_lines_that_are_cut_to_nothing_are_refused` is expected to fail.

**A second model's verdict.** The histories hold for the importer, and for files of 0.6.0. They do not bind the exporter, which could mark an empty export as it does in CSV, so that 0 bytes could be refused. That would refuse 0.6.0's empty exports and surprise programs that read the lines, so this stays open for compatibility, and not because no fix exists.

## Fixed

An import of 0 bytes is refused without `--allow-empty`, which ends what stands above as open. That alone would stop the manual's loop at its first quiet day, so the exporter marks an empty file.

| mark | verdict |
| --- | --- |
| An empty line | It survives any copy, but a reader that parses each line fails on it. |
| An extended attribute | Not every file system has them. |
| **A fixed fraction of a second in the file's time** | Chosen. The bytes stay as they were, and any cut renews the time. A copy that drops it is refused, which is the safe side. |

The test is now `json_lines_that_are_cut_to_nothing_are_refused_and_an_export_of_no_keys_is_not`.
