"""A cell's data/ is a link to another disk, and the cell runs in the sandbox of deploy/cellmesh@.service.

The sandbox is built by systemd's own code, from the unit's ProtectSystem=strict and ReadWritePaths. Give another value of the second as
$READ_WRITE_PATHS, with %d for the cell's folder and %t for the link's target. The cell must take a write. `control` makes data/ a plain folder.
Needs root and the library of systemd 252, as in Debian 12. It starts no service manager.
"""

import ctypes
import glob

from cells import *

LIBRARY = next(
    iter(
        glob.glob("/usr/lib/*/systemd/libsystemd-core-252.so") + glob.glob("/usr/lib*/systemd/libsystemd-core-252*.so")
    ),
    None,
)
assert LIBRARY, "systemd 252 is not installed"
if sys.argv[1:2] == ["sandbox"]:

    class Info(ctypes.Structure):
        _fields_ = [
            ("switches", ctypes.c_bool * 11),
            ("home", ctypes.c_int),
            ("system", ctypes.c_int),
            ("proc", ctypes.c_int * 2),
        ]

    STRICT, MS_SHARED, nothing = 3, 1 << 20, ctypes.c_void_p()
    shared, systemd = ctypes.CDLL(LIBRARY.replace("-core-", "-shared-")), ctypes.CDLL(LIBRARY)
    shared.log_set_max_level(7)
    paths = [it.encode() for it in sys.argv[2].split()]
    arguments = [nothing] * 37
    arguments[3], arguments[4], arguments[21] = (
        ctypes.byref(Info(system=STRICT)),
        (ctypes.c_char_p * (len(paths) + 1))(*paths),
        ctypes.c_ulong(MS_SHARED),
    )
    assert systemd.setup_namespace(*arguments) >= 0
    os.execv(sys.argv[3], sys.argv[3:])
own_network()
sh("mount -t tmpfs none /run; mkdir /run/systemd")
m = Mesh(1, start=False)
home, disk = m.home("depot-1"), m.dir + "/disk"
os.mkdir(disk)
sh(f"mount -t tmpfs -o size=200m none {disk}")
atexit.register(sh, f"umount -l {disk}")
os.mkdir(home + "/data") if CONTROL else os.symlink(disk, home + "/data")
paths = os.environ.get("READ_WRITE_PATHS", "%d -%d/data").replace("%d", home).replace("%t", disk)
m.start("depot-1", before=[sys.executable, os.path.abspath(__file__), "sandbox", paths])
until(lambda: m.p["depot-1"].poll() is not None or m.ask("depot-1", "SET", "rice", "40") == "OK", 30)
for line in m.log().splitlines():
    if ("/data" in line and "redundant" in line) or line.startswith("error:"):
        print(line.replace(m.dir, ""))
assert "Traceback" not in m.log(), m.log()
code = m.p["depot-1"].poll()
verdict(
    code is None and m.ask("depot-1", "GET", "rice") == "40",
    "the cell took a write" if code is None else f"the cell ended with {code}",
)
