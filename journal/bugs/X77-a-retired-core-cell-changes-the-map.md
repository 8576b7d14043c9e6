# X77: a stolen core cell changes the map after it is retired

**Narrowed. Found by** the list of promises.

**How it showed.** A retired depot made a map in which it was admitted again. A ship that reached it and no voter took that map. On that link it was also trusted with forwarded requests, and at a core cell with Raft.

**Cause.** A cell that reaches no voter hears retired core cells out, since one may have been admitted again and be the only core cell that is left. Nothing told that from a thief's word.

**Fix.** Core cells sign *warrants* for each other with their own keys: "you are in service on my map of this version" (`mesh/src/warrants.rs`). A link to a retired core cell carries only the control lane, and on that
only the question for its warrants. One that is later than the retirement, from a signer that is not known as retired, earns it a whole link.

**Test.** `trust::a_dark_ship_takes_no_map_from_a_retired_core_cell`, `a_warrant_from_an_earlier_admission_does_not_undo_a_later_retirement`, and `stolen::a_dark_ship_trusts_a_retired_depot_only_if_another_has_admitted_it_again`.

**Cost.** One signature each way on a new link between core cells. A cluster that is founded again from only a retired depot's disk needs one new depot, whose warrant the ships then believe.

**Failed attempt.** Cells stopped hearing retired core cells. But a restored only voter then never again linked to the depot that it had admitted after its backup. It now finds its own signature on the warrant.

**Still open.** All core cells share the secret that seals maps. So a thief who also has a field cell that is not retired can pass a map on through that.
`trust::a_dark_ship_takes_no_map_that_a_retired_core_cell_has_sealed_for_a_stolen_neighbour` is expected to fail.

**No fix is possible if most voters are stolen and run unchanged,** even if each core cell sealed with its own key. The surviving depots have the same disks, and a ship shows them the same map under the same signatures, in these two histories:

1. The voters are cut off with a ship. An operator gives the ship a hold, and it confirms writes there. The voters burn, new ones are made from the survivors, and the old ones are retired.
2. The voters are cut off with the ship and stolen, and are replaced and retired in the same way. The thief then runs them unchanged, gives the ship the same hold, and writes.

In the first the hold must be recalled, or confirmed writes never sync. So it is recalled in the second too. A cluster with one voter needs only one stolen depot for that.
This does not cover the failing test, in which one retired depot of three makes the map. That case can be fixed.

**Not tried.** Signatures of most voters on each map would leave only that case, and would protect the dark ship of the test. Every version of the map would then wait for those, and bring them to every field cell.
