"""A cluster on several loopback addresses, each with its own share, data folder and supervisor."""

import json
import os
import shutil
import signal
import subprocess
import tomllib

from live_support import SMALL_FABRIC, wait_until
from operator_support import delete_memos

# Without this, root writes to any folder.
OBEY_MODES = ["setpriv", "--bounding-set=-dac_override", "--inh-caps=-dac_override"] if os.geteuid() == 0 else []


class Machines:
    def __init__(self, heliostat, binary, root, count=5, fabric=SMALL_FABRIC, options=()):
        self.heliostat, self.binary, self.root = heliostat, binary, root
        self.folder = root / "heliostat-cluster"
        self.hosts = [f"127.{150 + os.getpid() // 256 % 50}.{os.getpid() % 256}.{n + 1}" for n in range(count)]
        self.running = {}
        (root / "hosts").write_text("\n".join(self.hosts))
        (root / "f.toml").write_text(fabric)
        heliostat("cluster", "init", "hosts", "--fabric", "f.toml", "--first-port", 23800, *options)
        self.copy_shares()

    def share(self, host):
        return self.root / host / "etc"

    def data(self, host):
        return self.root / host / "var"

    def program(self, host):
        return self.binary

    def output(self, host):
        return self.root / f"{host}.log"

    def host_of(self, name):
        nodes = tomllib.loads((self.folder / "cluster.toml").read_text())["nodes"]
        return next(node["host"] for node in nodes if node["name"] == name)

    def log_of(self, replica):
        return self.data(self.host_of(f"controller:{replica}")) / "data" / f"controller-{replica}"

    def copy_shares(self, *hosts):
        for host in hosts or self.hosts:
            shutil.copytree(self.folder / "machines" / host, self.share(host), dirs_exist_ok=True)

    def start(self, *hosts, through=(), options=()):
        for host in hosts or self.hosts:
            serve = [self.program(host), "cluster", "serve", "--cluster", self.share(host), "--data", self.data(host)]
            with self.output(host).open("a") as output:
                self.running[host] = subprocess.Popen([*through, *OBEY_MODES, *serve, *options], stderr=output)

    def stop(self, *hosts, rebooted=True):
        """As after a power cut, the replicas cannot vouch for their disks."""
        stopping = {host: self.running.pop(host) for host in hosts or list(self.running)}
        for supervisor in stopping.values():
            supervisor.terminate()
        for host, supervisor in stopping.items():
            supervisor.wait(60)
            if rebooted:
                delete_memos(self.data(host))

    def start_spare(self, replica):
        host = self.host_of(f"controller:{replica}")
        file = self.share(host) / "cluster.toml"
        lines = file.read_text().splitlines(keepends=True)
        own = f'"controller:{replica}"'
        file.write_text("".join(line.replace(", spare = true", "") if own in line else line for line in lines))
        self.running[host].send_signal(signal.SIGHUP)

    def status_when(self, holds, host=None):
        def look():
            folder = self.share(host) if host else self.folder
            done = subprocess.run([self.binary, "status", "--json", "--cluster", folder], capture_output=True)
            status = json.loads(done.stdout or "null")
            return status if status and holds(status) else None

        return wait_until(look)

    def serving(self):
        return self.status_when(lambda status: status["accepting_schedules"])
