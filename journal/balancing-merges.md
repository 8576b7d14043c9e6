# Balancing what merging costs

`spreading-the-storm.md` left two ideas unbuilt or unlanded: a balancer that counts merge work, and referrals by live load. Both were
measured here. First, though, the balancer had to stop making things worse: no earlier storm had been timed with it on.

## The balancer never rested

With 280 cells under steady load, it took a step every 3 s, of 2 to 39 changes. The map changed 2,300 times in two minutes, and over
500,000 requests were refused before any cell had gone dark. Three causes showed in its log.

| cause | change |
| --- | --- |
| It waited for three looks in which *some* cell was too busy. Among 40 cells one always is, and each step held requests up, which skewed the next reports. | A cell must be too busy for three looks itself, and the count starts again after each step. |
| Cooling came before giving a widely held tag its homes. So the stock tag was cut up and moved for 20 s before it was widened. | Widening comes first. |
| It moved slots whose backlog was arriving, so that the backlog crossed to one more home. | A slot stays while a field cell is merging with it. |

With the first and the third, the same load on the same machines had three steps for load, and no refusal. The core's p99 went from 6 to 20 s
to 0.2 to 0.4 s, on machines that were 90% busy. Each is one run.

The storm's own checks had fed it. They polled every replica for each merging cell every 50 ms, which is a hot spot that wanders. They now
poll every 400 ms, and the balancer is off during the final checks.

## Three designs for the return

30 core cells had two processors each, four to a machine. 60 field cells returned over 50 Mbit/s with a floor of 9.3 s, so processors set
the time. Nothing was moved by hand, and the relay lost no packets.

    cellmesh storm --core 30 --regions 10 --dark 10 --keys 1000000 --rate 20000 --hot 50 --threads 2 --steps storm \
        --no-outage --no-moves --returns heavy:orbit --heavy 9s --period 25s …

The table gives the last cell's merge time, and the median. Each is one run of a release build, on one of two sets of machines.

| design | set A | set B | |
| --- | --- | --- | --- |
| only the changes above | 54.3 s, 35.3 | 49.6 s, 26.7 | |
| merged keys and bytes count as load | 52.2 s, 28.4 | | `alternatives/merges-count-as-load.patch` |
| a busy home refers field cells to another | | 47.5 s, 27.8 | `alternatives/referrals-by-load.patch` |
| the dark cells' tags are spread before they return (chosen) | 40.4 s, 30.7 | 40.3 s, 22.2 | |

Two earlier pairs, with the restless balancer and the heavy polling, point the same way: 84 s against 57, and 80 against 71.

Counting merges sees the work only once it has begun, and a move then adds to it. That run had moves in mid-merge allowed, or it could
have done nothing. Referrals share out the sending, but every home of a slot must still merge all of it. Only moving the tags changes
that, and the darkness is the one time when it is nearly free. In the run that was looked at, two steps took the busiest home from 174% of the mean.

The version that was timed moved any tag at once. The one in use first gives the tag a slot of its own, to learn its size, and moves it only
after a second of darkness for each megabyte, so that a short outage moves no large tag. That version has not been timed against the others.

## What is left

- No design met the aim of 1.25 × floor + 8 s for more than 26 of the 60 cells. The homes' processors are too few for 3 Gbit/s of backlog.
- The balancer takes every dark cell to write as much as any other.
- It leaves slots alone that were moved by hand. So it does nothing for a drill or a storm that moves every dark tag.
- Five of these six runs failed their checks, or stopped, because cells closed clients' connections after a link between two homes had gone silent. No wrong
  value was among the examples, but in three runs the closed connections filled the list of examples; the report now keeps the two apart. Whether the cells or the virtual
  machines stood still was not traced.
