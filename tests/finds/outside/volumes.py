"""A ship whose data/ is a mount point, run by a user that is not root, as under the shipped unit. Needs own_network()."""

from cells import *

USER = 7379


class Ship:
    """A depot, and a dark ship that was stopped cleanly with 100 unsent writes on its volume, which is now unmounted."""

    def __init__(s):
        s.m = m = Mesh(1, [["{east}"]], start=False)
        s.volume, s.data, s.scratch = m.dir + "/volume", m.home("ship-1") + "/data", m.dir + "/scratch"
        for it in s.volume, s.data, s.scratch:
            os.mkdir(it)
        sh(f"chmod 755 {m.dir} {m.dir}/cells; chown -R {USER}:{USER} {m.home('ship-1')} {s.volume} {s.scratch}")
        atexit.register(lambda: subprocess.run(["umount", "-lq", s.data, s.scratch]))
        s.link = m.link["ship-1"]
        s.mount()
        m.start("depot-1")
        s.start()
        m.settle()
        s.link.cut()
        time.sleep(1)
        s.write("before")
        m.stop("ship-1")
        sh(f"umount {s.data}")

    def mount(s):
        sh(f"mount --bind {s.volume} {s.data}")

    def start(s):
        s.m.start(
            "ship-1",
            before=["setpriv", f"--reuid={USER}", f"--regid={USER}", "--clear-groups"],
            env={"TMPDIR": s.scratch},
        )

    def keys(s, word):
        return [f"{{east}}{word}{i}" for i in range(100)]

    def write(s, word):
        replies = set(s.m.c("ship-1").pipe(("SET", key, "packed") for key in s.keys(word)))
        assert replies == {"OK"}, replies

    def count(s, word, at="ship-1"):
        return s.m.ask(at, "EXISTS", *s.keys(word))

    def show_log(s, *words):
        for line in dict.fromkeys(
            it.split("Z ", 1)[-1] for it in s.m.log("ship-1").splitlines() if any(word in it for word in words)
        ):
            print("  " + line.replace(s.m.dir, "").strip())
