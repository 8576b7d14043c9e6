"""Times the requests at four core cells over a calm minute, and over the minute in which a fifth fails.

Each cell has a network namespace of its own, so that one can fall silent as a machine without power does. It needs
root, iproute2 and `cargo build --release --example steady_load`.
"""

import argparse
import contextlib
import ipaddress
import os
import signal
import subprocess
import tempfile
import time
from pathlib import Path

from packets import ip, join_directly, namespace

RELEASE = Path(__file__).parents[1] / "target/release"
PASSWORD, CELL_COUNT = "change-me", 5


def fail(fault: str, host: str, gateway: str, cell: subprocess.Popen[bytes]) -> None:
    if fault == "power":
        ip(host, "route replace blackhole default")
        ip(host, f"route add blackhole {gateway}/32")
    cell.send_signal(signal.SIGKILL if fault in ("power", "kill") else signal.SIGSTOP)
    if fault == "hiccup":
        time.sleep(0.5)
        cell.send_signal(signal.SIGCONT)


def run(options: argparse.Namespace, fault: str) -> None:
    with contextlib.ExitStack() as stack:
        folder, hub = Path(stack.enter_context(tempfile.TemporaryDirectory())), stack.enter_context(namespace("hub"))
        subprocess.check_call(["ip", "netns", "exec", hub, "sysctl", "-qw", "net.ipv4.ip_forward=1"])
        hosts = [stack.enter_context(namespace(f"c{number}")) for number in range(CELL_COUNT)]
        addresses = [join_directly(hub, host, number) for number, host in enumerate(hosts)]
        gateways = [str(ipaddress.ip_address(address) - 1) for address in addresses]
        settings = f'password = "{PASSWORD}"\n'
        for number, address in enumerate(addresses):
            ip(hosts[number], f"route add default via {gateways[number]}")
            settings += (
                f'[[cell]]\nname = "{number}"\ntier = "core"\npeer = "{address}:7400"\nclient = "{address}:7379"\n'
            )
        (folder / "cluster.toml").write_text(settings)
        subprocess.run([options.program, "provision", folder / "cluster.toml", "--out", folder], capture_output=True)
        cells = []
        for number, host in enumerate(hosts):
            serve = [options.program, "serve", "--dir", folder / str(number), "--threads", "2", "--log", "error"]
            cells.append(stack.enter_context(subprocess.Popen(["ip", "netns", "exec", host, *serve])))
            stack.callback(cells[-1].kill)

        def load(seconds: int) -> subprocess.Popen[str]:
            arguments = [str(seconds), str(options.rate), PASSWORD, *(f"{address}:7379" for address in addresses[1:])]
            return subprocess.Popen(
                ["ip", "netns", "exec", hub, options.load, *arguments], stdout=subprocess.PIPE, text=True
            )

        time.sleep(5)
        load(10).communicate()
        print(f"calm:   {load(options.calm).communicate()[0]}", end="")
        failing = load(60)
        time.sleep(20)
        fail(fault, hosts[0], gateways[0], cells[0])
        print(f"{fault + ':':7} {failing.communicate()[0]}", end="", flush=True)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("faults", nargs="+", choices=["power", "kill", "pause", "hiccup"], help="a hiccup lasts 0.5 s")
    parser.add_argument("--rate", type=int, default=2000, help="each cell's requests a second")
    parser.add_argument("--calm", type=int, default=60, help="the seconds of the calm run")
    parser.add_argument("--program", default=os.environ.get("CELLMESH", RELEASE / "cellmesh"))
    parser.add_argument("--load", default=RELEASE / "examples/steady_load")
    given = parser.parse_args()
    for name in given.faults:
        run(given, name)
