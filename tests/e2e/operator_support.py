"""A small cluster that a test can break, seen through the commands and through curl."""

import json
import os
import re
import signal
import subprocess
import tomllib
from collections import namedtuple
from contextlib import suppress
from pathlib import Path

from live_support import alive, pids, wait_until

Reply = namedtuple("Reply", "code body")


def schedule(*changes):
    return "".join(json.dumps(line) + "\n" for line in [{"version": 1}, *changes])


def spares(folder):
    nodes = tomllib.loads((folder / "cluster.toml").read_text())["nodes"]
    return {int(node["name"].partition(":")[2]) for node in nodes if node.get("spare")}


def connect(spine, *pairs, at_us=0):
    return {"at_us": at_us, "spine": spine, "connect": pairs}


def delete_memos(folder):
    """Those of the data folders at or below this one. Each memo names its own."""
    for memo in Path(f"/dev/shm/heliostat-{os.geteuid()}").iterdir():
        with suppress(FileNotFoundError):
            if bytes(folder) in memo.read_bytes():
                memo.unlink()


class Rig:
    """Drives the cluster in `folder`, whose supervisor leaves dead nodes dead."""

    def __init__(self, heliostat, binary, folder):
        self.heliostat = heliostat
        self.binary = binary
        self.folder = folder
        self.started = {}
        self.pids = pids(folder)
        self.nodes = {node["name"]: node for node in tomllib.loads((folder / "cluster.toml").read_text())["nodes"]}

    def close(self):
        for process in self.started.values():
            process.kill()
            process.wait()

    def json(self, *args, status=0):
        return json.loads(self.heliostat(*args, "--json", status=status).stdout)

    def status_when(self, holds):
        def look():
            done = subprocess.run([self.binary, "status", "--json", "--cluster", self.folder], capture_output=True)
            status = json.loads(done.stdout)
            return status if holds(status) else None

        return wait_until(look)

    def healthy(self):
        return self.status_when(lambda status: status["healthy"])

    def short_of_voters(self):
        """Waits until that is the only trouble."""
        return self.status_when(lambda status: [" voter" in trouble for trouble in status["troubles"]] == [True])

    def circuits(self, kind):
        spines = self.json("schedule", "show")["spines"]
        return {(spine["spine"], *pair) for spine in spines for pair in spine[kind]}

    def edit_fabric(self, **values):
        file = self.folder / "fabric.toml"
        text = file.read_text()
        for key, value in values.items():
            text, count = re.subn(rf"(?m)^{key} = .*$", f"{key} = {json.dumps(value)}", text)
            assert count == 1, key
        file.with_suffix(".new").write_text(text)
        file.with_suffix(".new").replace(file)

    def signal(self, name, number):
        os.kill(self.pids[name], number)

    def kill(self, *names):
        for name in names:
            self.signal(name, signal.SIGKILL)
        wait_until(lambda: not any(alive(self.pids[name]) for name in names))

    def cut_power(self, *names):
        self.kill(*names)
        for name in names:
            delete_memos(self.folder / "data" / name.replace(":", "-"))

    def start(self, name):
        role, index = name.split(":")
        process = subprocess.Popen([self.binary, role, "--id", index, "--cluster", self.folder])
        self.started[process.pid] = process
        self.pids[name] = process.pid

    def token(self, holder):
        return (self.folder / "credentials" / f"{holder}.token").read_text().strip()

    def url(self, node="controller:0", scheme="http"):
        return f"{scheme}://127.0.0.1:{self.nodes[node]['http_port']}"

    def curl(self, path, *args, node="controller:0", holder="operator", scheme="http"):
        """The status is 0 if there was no response. The token goes by standard input, as the manual has it."""
        done = subprocess.run(
            ["curl", "-q", "-s", "--noproxy", "*", "-H", "@-", "-w", "%{http_code}", *args,
             self.url(node, scheme) + path],
            input=f"Authorization: Bearer {self.token(holder)}" if holder else "",
            cwd=self.folder.parent, capture_output=True, text=True, timeout=120,
        )
        body = done.stdout[:-3]
        return Reply(int(done.stdout[-3:]), json.loads(body) if body.startswith("{") else body)

    def metric(self, node, name):
        """The sum of its series, or None if the node serves none."""
        lines = self.curl("/metrics", node=node, holder="viewer").body.splitlines()
        values = [float(line.split()[-1]) for line in lines if line.startswith(f"heliostat_{name}")]
        return sum(values) if values else None

    def post(self, path, body=None, **options):
        if body is None:
            return self.curl(path, "-X", "POST", **options)
        (self.folder.parent / "body").write_text(body)
        return self.curl(path, "--data-binary", "@body", **options)
