"""Two name servers on loopback, and a lone depot whose `client` setting is a host name. Needs own_network()."""

import atexit
import os
import socket
import struct
import tempfile
import threading
import time

from cells import Mesh, R, sh, until

NAME = "depot-1.relief.test"


class Resolver:
    """`answers` are the name's IPv4 addresses, `delay` the seconds that each answer takes, and `silent` the servers that give none."""

    SERVERS = ["127.0.0.53", "127.0.0.54"]

    def __init__(s, answers):
        s.answers, s.delay, s.silent = answers, 0, set()
        for target, text in (
            ("/etc/resolv.conf", "".join(f"nameserver {it}\n" for it in s.SERVERS)),
            ("/etc/nsswitch.conf", "passwd: files\ngroup: files\nhosts: files dns\n"),
        ):
            handle, path = tempfile.mkstemp()
            os.write(handle, text.encode())
            os.close(handle)
            sh(f"mount --bind {path} {target}")
            atexit.register(os.unlink, path)
        for server in s.SERVERS:
            u = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
            u.bind((server, 53))
            threading.Thread(target=s.serve, args=(u, server), daemon=True).start()

    def serve(s, u, server):
        while True:
            query, client = u.recvfrom(512)
            end = query.index(0, 12) + 5
            found = s.answers if query[end - 4 : end - 2] == b"\0\1" else []
            records = b"".join(b"\xc0\x0c" + struct.pack(">HHIH", 1, 1, 60, 4) + socket.inet_aton(it) for it in found)
            reply = query[:2] + struct.pack(">5H", 0x8180, 1, len(found), 0, 0) + query[12:end] + records
            if server not in s.silent:
                threading.Timer(s.delay, u.sendto, (reply, client)).start()


def named_depot():
    return Mesh(1, start=False, edit=lambda text: text.replace('client="127.0.0.1:', f'client="{NAME}:'))


def starts_until_served(m, address, tries):
    """Starts it again 2 s after each failure, as the shipped unit does. Returns the number of the start that took a write at this address, or None."""

    def takes_a_write():
        c = R(m.port["depot-1"], 5, address)
        try:
            return c("INCR", "starts") in range(1, 99)
        finally:
            c.close()

    for number in range(1, tries + 1):
        m.start("depot-1")
        until(lambda: m.p["depot-1"].poll() is not None or takes_a_write(), 20)
        if m.p["depot-1"].poll() is None:
            return number if until(takes_a_write, 1) is not None else None
        m.stop("depot-1")
        time.sleep(2)
    print("its last words:", m.log().strip().splitlines()[-1])


def show_lookup():
    start = time.time()
    found = [it[4][0] for it in socket.getaddrinfo(NAME, 1, type=socket.SOCK_STREAM)]
    print(f"getaddrinfo gives {found} in {time.time() - start:.2f} s")
