"""After the nightly backup a depot closes a road, dismisses a crew member and cancels a shipment, all with MESH FINAL. A clerk then
deletes the graph and the set by mistake. `undelete` undoes all three decisions, though the cluster still has their records. Neither
its dry run nor MESH CONFLICTS names the road or the member. With `control` the backup is taken after the decisions.
"""

from cells import *

fleet = Fleet(3)
ask = lambda *words: fleet.ask("depot-1", *words)
backup = lambda: fleet.tool("backup", "--dir", fleet.folder("depot-1"), "--to", f"{fleet.dir}/backup")
ask("EDGE.ADD", "{east}roads", "Lamu", "Garissa", 6), ask("EDGE.ADD", "{east}roads", "Lamu", "Faza", 3)
ask("SADD", "{east}crew", 16, 17), ask("JSON.SET", "{east}shipment:12", "$", '{"status":"packed"}')
backup()
ask("MESH", "FINAL", "EDGE.DEL", "{east}roads", "Lamu", "Garissa")
ask("MESH", "FINAL", "SREM", "{east}crew", 17), ask("MESH", "FINAL", "DEL", "{east}shipment:12")
if CONTROL:
    backup()
ask("DEL", "{east}roads", "{east}crew")
for more in ["--dry-run"], []:
    print(fleet.tool("undelete", "--backup", f"{fleet.dir}/backup", "--match", "{east}*", *more)[1])
assert ask("EDGE.GET", "{east}roads", "Lamu", "Faza") and ask("SISMEMBER", "{east}crew", 16)
back = [
    name
    for name, is_back in {
        "the road": ask("EDGE.GET", "{east}roads", "Lamu", "Garissa"),
        "the member": ask("SISMEMBER", "{east}crew", 17),
        "the shipment": ask("EXISTS", "{east}shipment:12"),
    }.items()
    if is_back
]
verdict(not back, f"final removals undone: {back}; conflicts: {fleet.mesh('depot-1', 'CONFLICTS')['keys']}")
