"""A TCP relay that can be slowed, cut, or made to lose replies."""

import contextlib
import socket
import threading
import time


class Relay:
    """Carries each connection to `port` on to `target`, once that is set."""

    def __init__(self) -> None:
        self.target = 0
        self.bytes_per_second = float("inf")
        self.is_cut = False
        self.loses_replies = False
        self._listener = socket.create_server(("127.0.0.1", 0))
        self.port: int = self._listener.getsockname()[1]
        self._sockets: list[socket.socket] = []
        threading.Thread(target=self._accept, daemon=True).start()

    def cut(self) -> None:
        self.is_cut = True
        while self._sockets:
            _hang_up(self._sockets.pop())

    def close(self) -> None:
        self.cut()
        _hang_up(self._listener)

    def _accept(self) -> None:
        with contextlib.suppress(OSError):
            while True:
                self._connect(self._listener.accept()[0])

    def _connect(self, near: socket.socket) -> None:
        far = socket.socket()
        # A large buffer would hide how slow the link is.
        far.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 16 << 10)
        if self.is_cut or far.connect_ex(("127.0.0.1", self.target)):
            _hang_up(near, far)
            return
        self._sockets += [near, far]
        for ends in [(near, far, False), (far, near, True)]:
            threading.Thread(target=self._carry, args=ends, daemon=True).start()

    def _carry(self, source: socket.socket, sink: socket.socket, is_reply: bool) -> None:
        with contextlib.suppress(OSError):
            sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while data := source.recv(4096):
                time.sleep(len(data) / self.bytes_per_second)
                if not (is_reply and self.loses_replies):
                    sink.sendall(data)
        _hang_up(source, sink)


def _hang_up(*sockets: socket.socket) -> None:
    for one in sockets:
        with one, contextlib.suppress(OSError):
            one.shutdown(socket.SHUT_RDWR)
