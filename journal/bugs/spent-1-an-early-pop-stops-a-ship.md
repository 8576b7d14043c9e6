# spent-1: an early pop stops a ship

**Fixed. Found by** `make faults` on `5edbc47a`, in its 17th round. A ship that had just started in the dark ended on the assertion "a pop gives what it takes".

**To repeat it.** Push to a list that a ship holds. Pause its only depot, restart the ship, and send it `LPOP` or `BLPOP` of that list at once. It ended in both tries, and `6a66f77c` in neither.
A worker that connects again and waits would end it at each start.

**Cause.** A ship that does not serve yet makes the pop a decision, with a claim. Once it serves, it runs that job itself. Since the fix of [returns-2](returns-2-a-ships-finished-job-comes-back.md), a field cell
moves the identities of what it takes to its list of spent elements. So none is left for the pledge, and `Command::undoing` asserts.

The checks of returns-2 had restarts, but none with a pop that waited for the check at start.

**Fix.** The pledge takes the identities, and such an element is not noted as spent. That leaves returns-2 open for these pops.

| other option | why not |
| --- | --- |
| A field cell makes no pledge | An element is then lost if its answer is, which is worse than a job that runs twice. |
| Both keep the identity | The ship could remove an element that it had itself put back, once a merge brings that again. |

**Test.** In `sessions`, `a_pop_that_waits_for_a_dark_ship_to_serve_gets_its_element`. It ended on the same assertion without the fix.
