# A `first-start` that is copied in again founds an empty cluster

**Open.** **Found by** a model, in the project's own docs and journal.

**Shows as:** once every volume is lost, the voters form a new cluster instead of waiting for an operator.

**Cause.** Only [that file](start-3-read-only-settings.md) tells a first start from such a loss.

**Two histories look alike:** a first start, and a start on empty volumes with the file copied in. The folders and all messages are the same while no field cell is in reach. The first must form a cluster unattended, and the second must not.

| option | why not |
| --- | --- |
| An operator's command for each new cluster | It is right, but a provisioned cluster would no longer start by itself. Leaving the file out gives just that. |
| Let the file count for some days after `provision` | It would settle safety by a clock, and miss a loss within those days. |

**Test.** `nor_does_it_though_first_start_is_copied_in_again` in `voters`. It sets the option that the file stands for.

**A second model's verdict.** The histories hold while no field cell is in reach, since a script that copies the file in would replay any other input of a first start too. They rule out only a fix that keeps the unattended first start: the first option above is a real fix, and was declined for its cost.

**The shipped manifest no longer does it.** It copied the file into any volume with no `data/`, which is just the second history. It now always leaves it out, and an operator forms the cluster.
No other shipped deployment copies a folder at each start. The test stands for a script of one's own that does.

**[Judged again](../what-merges-define.md).** It is a limit in the manual.
