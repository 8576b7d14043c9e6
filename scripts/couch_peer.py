"""Times CouchDB's replication between two scratch servers. It needs `couchdb` on the path."""

import base64
import contextlib
import itertools
import json
import os
import shutil
import subprocess
import tempfile
import time
import urllib.request
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Any

from local_cluster import free_ports, wait_until

HEADERS = {"Content-Type": "application/json", "Authorization": "Basic " + base64.b64encode(b"admin:scratch").decode()}


def call(method: str, url: str, body: bytes | None = None) -> Any:
    with urllib.request.urlopen(urllib.request.Request(url, body, HEADERS, method=method)) as reply:
        return json.load(reply)


def is_up(url: str) -> bool:
    with contextlib.suppress(OSError):
        return bool(call("GET", f"{url}/_up"))
    return False


@contextlib.contextmanager
def couchdb(launcher: list[str]) -> Iterator[str]:
    """Yields the server's URL. It has an empty database named `data`."""
    [port], program = free_ports(1), Path(shutil.which("couchdb") or "couchdb").resolve()
    with tempfile.TemporaryDirectory() as folder:
        settings, machine = Path(folder, "local.ini"), Path(folder, "vm.args")
        settings.write_text(
            f"[couchdb]\nsingle_node = true\ndatabase_dir = {folder}\nview_index_dir = {folder}\n"
            f"[chttpd]\nport = {port}\n[admins]\nadmin = scratch\n[log]\nlevel = none\n"
        )
        # With no node name, two can run side by side and no port mapper is left behind.
        machine.write_text("+SDio 16\n+Bd -noinput\n")
        defaults = program.parents[1] / "etc/default.ini"
        files = {"COUCHDB_INI_FILES": f"{defaults} {settings}", "COUCHDB_ARGS_FILE": str(machine)}
        with subprocess.Popen([*launcher, program], env={**os.environ, **files}, stdout=subprocess.DEVNULL) as server:
            try:
                url = f"http://127.0.0.1:{port}"
                wait_until("CouchDB to start", lambda: is_up(url))
                call("PUT", f"{url}/data")
                yield url
            finally:
                server.kill()


def replication_seconds(documents: Iterable[tuple[bytes, bytes]], launchers: Iterable[list[str]]) -> float:
    """The second server pulls the documents, which are JSON objects, from the first."""
    with contextlib.ExitStack() as stack:
        source, target = (stack.enter_context(couchdb(launcher)) for launcher in launchers)
        texts, count = (b'{"_id":"%b",%b' % (key, text[1:]) for key, text in documents), 0
        while batch := list(itertools.islice(texts, 500)):
            count += len(call("POST", f"{source}/data/_bulk_docs", b'{"docs":[%b]}' % b",".join(batch)))
        ends = {
            end: {"url": f"{url}/data", "headers": HEADERS} for end, url in (("source", source), ("target", target))
        }
        started = time.monotonic()
        call("POST", f"{target}/_replicate", json.dumps(ends).encode())
        seconds = time.monotonic() - started
        if call("GET", f"{target}/data")["doc_count"] != count:
            raise AssertionError("CouchDB did not copy every document")
        return seconds
