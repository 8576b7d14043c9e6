#!/usr/bin/env python3
"""Runs this host's field cells for `cellmesh drill --hosts`, each behind a line that caps, delays and loses packets.

Provision them with 0.0.0.0 in their `client` addresses. The drill's clients reach a cell beside its line. Give the
drill `cut` of this script as its `--cut`, and `restore` as its `--cap` and `--restore`: lines are free until then.
SIGHUP restarts the cells. `serve` needs root, iproute2 and nftables, and turns on IP forwarding.
"""

import argparse
import contextlib
import multiprocessing
import signal
import socket
import subprocess
import sys
from pathlib import Path

from packets import LINKS, Line, ip, join_directly, namespace, restart

SWITCH_PORT = 7378
FIRST_CLIENT_PORT = 7379
NEAR_ADDRESS = "198.51.100.1"
ANSWER_SECONDS = 5

RULES = """
table ip lossy_host {{
    chain arriving {{ type nat hook prerouting priority -100; {to_cells} }}
    chain local {{ type nat hook output priority -100; {to_cells} }}
    chain leaving {{
        type nat hook postrouting priority 100
        ip saddr 198.51.100.0/24 ip daddr != 198.51.100.0/24 masquerade
        ip daddr 203.0.113.0/24 masquerade
    }}
}}
"""


def serve(options: argparse.Namespace) -> None:
    signal.signal(signal.SIGTERM, lambda *_: sys.exit())
    address, to_cells = socket.gethostbyname(options.host), ""
    is_cut, is_free = multiprocessing.RawValue("b", 0), multiprocessing.RawValue("b", 1)
    with contextlib.ExitStack() as stack:
        host, fields = stack.enter_context(namespace("host", is_new=False)), []
        for number in range(len(options.folders)):
            fields.append(field := stack.enter_context(namespace(f"field{number + 1}")))
            line = Line((host, NEAR_ADDRESS), (field, f"198.51.100.{number + 2}"), LINKS[options.link])
            stack.enter_context(line.carried(lambda: bool(is_cut.value), lambda: bool(is_free.value)))
            ip(field, f"route add default via {NEAR_ADDRESS}")
            beside = join_directly(host, field, number)
            # Sockets that are still closing keep the namespace, and so this way, for minutes.
            stack.callback(ip, field, "link delete clients")
            to_cells += f"ip daddr {address} tcp dport {FIRST_CLIENT_PORT + number} dnat to {beside}; "
        Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
        subprocess.run(["nft", "-f", "-"], input=RULES.format(to_cells=to_cells), text=True, check=True)
        stack.callback(subprocess.call, ["nft", "delete table ip lossy_host"])
        commands = [
            ["ip", "netns", "exec", field, options.program, "serve", "--dir", folder, *options.serve.split()]
            for field, folder in zip(fields, options.folders, strict=True)
        ]
        running = stack.enter_context(contextlib.ExitStack())
        restart(commands, running)
        signal.signal(signal.SIGHUP, lambda *_: restart(commands, running))

        switch = stack.enter_context(socket.socket(type=socket.SOCK_DGRAM))
        switch.bind((address, SWITCH_PORT))
        while True:
            word, sender = switch.recvfrom(16)
            is_cut.value, is_free.value = word == b"cut", False
            switch.sendto(word, sender)


def flip(options: argparse.Namespace) -> None:
    with socket.socket(type=socket.SOCK_DGRAM) as switch:
        switch.settimeout(ANSWER_SECONDS)
        for host in options.hosts:
            switch.sendto(options.action.encode(), (host, SWITCH_PORT))
        for _ in options.hosts:
            switch.recv(16)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    actions = parser.add_subparsers(dest="action", required=True)
    serving = actions.add_parser("serve", help="run the cells")
    serving.add_argument("link", choices=LINKS)
    serving.add_argument("host", help="this host, as the drill names it")
    serving.add_argument("folders", nargs="+", help="the cells' folders, in the drill's order")
    serving.add_argument("--serve", default="--threads 2 --memory 1GiB --log warn", help="the options of each cell")
    serving.add_argument("--program", default="target/release/cellmesh")
    serving.set_defaults(run=serve)
    for action in ("cut", "restore"):
        flipping = actions.add_parser(action, help=f"{action} the lines of these hosts")
        flipping.add_argument("hosts", nargs="+")
        flipping.set_defaults(run=flip)
    options = parser.parse_args()
    options.run(options)


if __name__ == "__main__":
    main()
