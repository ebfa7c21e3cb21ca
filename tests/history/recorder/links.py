"""Puts a relay in each replica's links to the demand-aware switches, the collectors and the other replicas."""

import json
import re
import shutil
import subprocess
import sys
import time
from pathlib import Path


class Links:
    def __init__(self, cluster, log, out):
        self._log = log
        self._folder = out.resolve() / "shares"
        self.replicas = cluster.named("controller")
        self.switches = [f"switch:{spine}" for spine in cluster.spines["demand_aware"]]
        self.collectors = cluster.named("collector")
        pairs = [(one, other) for one in self.replicas for other in self.peers() if other != one]
        command = [sys.executable, Path(__file__).with_name("relay.py")]
        self._relay = subprocess.Popen(
            command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, start_new_session=True
        )
        self._tell([[one, other, cluster.nodes[other]["host"], cluster.nodes[other]["port"]] for one, other in pairs])
        ports = dict(zip(pairs, json.loads(self._relay.stdout.readline())))
        for replica in self.replicas:
            shutil.copytree(cluster.share(replica), self.share(replica))
            file = self.share(replica) / "cluster.toml"
            text = file.read_text()
            for other in set(self.peers()) - {replica}:
                text = re.sub(rf'("{other}".*? port = )\d+', rf"\g<1>{ports[replica, other]}", text)
            file.write_text(text)

    def peers(self):
        return [*self.replicas, *self.switches, *self.collectors]

    def share(self, replica):
        return self._folder / replica

    def spoil(self, replicas, peers, delay_s=0, loss=0, cut=False):
        """Replaces whatever was wrong before."""
        start = time.time()
        self._tell([[one, other, delay_s, loss, cut] for one in replicas for other in peers])
        self._log.add("links", start, replicas=replicas, peers=peers, delay_s=delay_s, loss=loss, cut=cut)

    def mend(self):
        self.spoil([], [])

    def close(self):
        self._relay.kill()
        self._relay.communicate()

    def _tell(self, value):
        print(json.dumps(value), file=self._relay.stdin, flush=True)
