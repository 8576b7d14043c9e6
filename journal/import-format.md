# Imports only assign

## Problem

An import that is cut off and run again must double nothing, and the files come from spreadsheets.

## Running it again

| option | cost |
| --- | --- |
| send each row with `MESH ONCE` and a token made from the file and the line | a stored token for each row, and it holds only at the same cell for 7 days |
| a file that records how far the import came | it can be lost, and the last batch is still in doubt |
| use only commands that assign (chosen) | a file cannot say "add 5 to the stock" |

For the same reason an import never deletes a collection before filling it. The file is read twice, first to check it,
so that a mistake on line 90,000 does not leave 89,999 rows behind.

## One row for each member

A row for each key would put a five-million-member set in one cell or one line. With a row for each member, CSV and JSON
Lines share one shape, and both directions stream. Graphs had no way to list their edges, so `EDGE.SCAN` was added.

## Spreadsheets

Three sample files were saved again in 150 ways that people and spreadsheets write them. Encodings, delimiters, line
endings, titles and empty rows all read correctly from the start. Three kinds were misread without a word: a row of
totals and a footer line became keys, and spaces after commas stayed in the values. The first two are now refused, and
spaces are dropped.

Nothing is guessed about a cell. It stays text unless `--numbers` names its column, and a number that has two readings
stops the import.
