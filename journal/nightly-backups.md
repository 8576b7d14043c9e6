# Backups share files by hard links

## Problem

Each backup was a full copy: 295 MiB again after one `SET`, and 30 TB a night for the fleet. Nothing pruned them, and nothing showed their age.

## Options

| option | why not |
| --- | --- |
| RocksDB's backup engine | A stopped cell's log lies outside the store, and a backup could no longer be opened in place for `export` and `undelete`. |
| One pool of files, and a manifest for each backup | Pruning must count references, and no backup can be copied away by itself. |
| **A whole folder for each, with hard links to the one before** | Chosen. Each has the format of 0.5.1, and the file system counts the references. |

The first backup still lies in the folder itself, so scripts that use a new folder each time see no change.

## What is trusted

A file's name and size do not tell its content, since a restored or salvaged store uses the same numbers again. And a shared file that rots would spoil every later backup unseen: the check of rows does not
read garbage or filters, while a restore demands every byte. So both files are hashed before they are linked. A run therefore writes little but reads the store once and the backup twice.
Going by inode and change time would save one of those reads, and was not built.

Backups are ordered by a number and not by their time, or a clock that went back would have the newest pruned first. The backup of a cell on an empty disk is sound and has nothing, so it prunes none.

## Tests

`backups::` and `power_loss::a_nightly_backup_` in `cells`.
