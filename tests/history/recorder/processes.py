"""Runs a cluster's processes on this machine, and does to them what the nemesis asks."""

import contextlib
import os
import re
import shutil
import signal
import subprocess
import time
from pathlib import Path

from .cabling import duplex_keys
from .cluster import PATIENCE_S

FABRIC = """\
tors = {tors}
static.spines = 3
rotor.spines = 3
demand_aware.spines = 3
consensus.snapshot_every_kib = 16  # Small, so that snapshots are taken and sent all the time.
"""
SIGNALS = {
    "kill": signal.SIGKILL,
    "pause": signal.SIGSTOP,
    "resume": signal.SIGCONT,
    "isolate": signal.SIGRTMIN + 1,
    "heal": signal.SIGRTMIN + 2,
}


def create_folder(binary, out, tors, emulated, gateways, quick_spares=False, duplex=False, settings=""):
    """Makes a cluster on loopback addresses taken from our process id, so that recordings can run side by side."""
    high, low = divmod(os.getpid(), 256)
    (out / "hosts.txt").write_text("".join(f"127.{1 + high % 254}.{low}.{n}\n" for n in range(1, 9)))
    more = "consensus.replace_after_ms = 3000\n" * quick_spares + duplex_keys(tors, range(6, 9)) * duplex
    (out / "fabric.toml").write_text(FABRIC.format(tors=tors) + settings + more)
    words = "cluster init hosts.txt --cluster cluster --fabric fabric.toml --collectors 2".split()
    words += ["--tor-hosts", "4"] if emulated else ["--tor-hosts", str(tors), "--no-emulation"]
    words += ["--gateways", "2"] if gateways else []
    subprocess.run([binary.resolve(), *words], cwd=out, check=True, stdout=subprocess.DEVNULL)
    return out / "cluster"


def share_without_budget(share, folder):
    """A ToR host that runs from it sends urgent reports straight to the leader, so that both routes are in use."""
    # The nodes that already run from the share remove its mark, and replace their files, during the copy.
    shutil.copytree(share, folder, dirs_exist_ok=True, ignore=shutil.ignore_patterns("new-cluster", "data"))
    layout = folder / "cluster.toml"
    text, removed = re.subn(r"^packet_budget = .*\n", "", layout.read_text(), flags=re.MULTILINE)
    assert removed == 1, f"{layout} had no packet budget"
    layout.write_text(text)
    return folder


def usage_of(pid, disk):
    proc = Path("/proc", str(pid))
    return {
        "pid": pid,
        "memory_bytes": int((proc / "statm").read_text().split()[1]) * os.sysconf("SC_PAGE_SIZE"),
        "disk_bytes": sum(path.stat().st_size for path in disk.glob("*")),
        "open_files": len(os.listdir(proc / "fd")),
        "starved_s": int((proc / "schedstat").read_text().split()[1]) / 1e9 if (proc / "schedstat").exists() else 0,
    }


class Processes:
    """One thread changes the processes; `measure` may be called from another."""

    def __init__(self, cluster, log, out, devices, agents, clocks, links=None):
        self.clocks = clocks
        self.links = links
        self._devices = devices
        self._agents = agents
        self._cluster = cluster
        self._log = log
        self._out = out.resolve()
        self._output = (out / "nodes.log").open("a")
        self._running = {}

    def start(self, name):
        # setpriv ends the process with this one, even if it is paused and this one is killed.
        command = ["setpriv", "--pdeathsig", "KILL", *self._command(name)]
        # Linux shares cores between sessions first. In ours, all the nodes would weigh as much as one busy program.
        self._running[name] = subprocess.Popen(
            command, stdout=self._output, stderr=self._output, start_new_session=True
        )

    def pid(self, name):
        return self._running[name].pid

    def _command(self, name):
        role, number = name.split(":")[:2]
        if role == "device":
            return self._devices.command(name)
        data = ["--data", self._disk(name)] if role == "controller" else []
        share = self._cluster.share(name)
        if role == "controller" and self.links:
            share = self.links.share(name)
        if role == "tor" and int(number) % 2:
            share = share_without_budget(share, self._out / "shares" / name)
        clock = self.clocks.prefix(name) if self.clocks else []
        return [*clock, *self._cluster.command(role, "--id", number, *data, folder=share)]

    def inject(self, action, name, **notes):
        if name.startswith("agent"):
            return self._agents.inject(action, name)
        start = time.time()
        self._note_crashes()
        process = self._running[name]
        process.send_signal(SIGNALS[action])
        if action == "kill":
            del self._running[name]
            process.wait()
        self._log.add("fault", start, action=action, nodes=[name], **notes)

    def stop(self, name, **notes):
        """Asks a process to end, so that a leader hands over first."""
        start = time.time()
        self._running[name].terminate()
        if self._running[name].wait(PATIENCE_S) not in (0, -signal.SIGTERM):
            self._note_crashes()
        del self._running[name]
        self._log.add("fault", start, action="kill", nodes=[name], signal="TERM", **notes)

    def forget_memo(self, name):
        """Does to a dead replica what a boot of its machine would. A memo names its data folder."""
        for memo in Path(f"/dev/shm/heliostat-{os.geteuid()}").glob("*"):
            with contextlib.suppress(FileNotFoundError):
                if bytes(self._disk(name)) in memo.read_bytes():
                    memo.unlink()

    def fill_disk(self, name, **notes):
        """Makes every write to a replica's log fail for want of space, and waits for it to stop by itself."""
        start = time.time()
        for file in ("log-0", "log-1"):
            (link := self._disk(name) / "full").symlink_to("/dev/full")
            link.replace(self._disk(name) / file)
        if self._running[name].wait(PATIENCE_S) != 1:
            self._note_crashes()
        del self._running[name]
        self._log.add("fault", start, action="kill", nodes=[name], disk="full", **notes)

    def damage(self, name, rng):
        """Deletes one file of a dead replica, cuts it short, or flips a bit among its first records."""
        path = rng.choice(self._files(name))
        data = bytearray(path.read_bytes())
        at, way = rng.randrange(min(len(data), 4096) or 1), rng.choice(("delete", "cut", "flip"))
        if way == "delete" or not data:
            path.unlink()
        else:
            data[at] ^= 1 << rng.randrange(8)
            path.write_bytes(data[:at] if way == "cut" else data)

    def restart(self, name, disk="whole"):
        if name.startswith("agent"):
            return self._agents.inject("restart", name)
        start = time.time()
        if disk in ("old", "empty"):
            shutil.rmtree(self._disk(name), ignore_errors=True)
        if disk == "old":
            shutil.copytree(self._backup(name), self._disk(name))
        self.start(name)
        self._log.add("fault", start, action="restart", nodes=[name], disk=disk)

    def back_up(self, name):
        """Copies a running replica's disk, for a later restart with an old one."""
        self._backup(name).mkdir(parents=True, exist_ok=True)
        for path in self._files(name):
            shutil.copy(path, self._backup(name))

    def measure(self):
        start = time.time()
        nodes = {}
        for name, process in list(self._running.items()):
            try:
                nodes[name] = usage_of(process.pid, self._disk(name))
            except OSError:
                continue  # It has just been killed, or has just renamed a file.
        self._log.add("usage", start, nodes=nodes)

    def close(self):
        self._note_crashes()
        for process in self._running.values():
            process.kill()
            process.wait()
        for name in self._cluster.named("controller"):
            self.forget_memo(name)
        self._output.close()

    def _note_crashes(self):
        for name, process in self._running.items():
            if process.poll() is not None:
                self._log.add("crash", time.time(), node=name, code=process.returncode)

    def _disk(self, name):
        return self._out / "disks" / name

    def _backup(self, name):
        return self._out / "backups" / name

    def _files(self, name):
        return [path for path in (self._disk(name) / file for file in ("snapshot", "log-0", "log-1")) if path.exists()]
