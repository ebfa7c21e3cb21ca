"""Reaches a cluster as its users do: through its folder, the command line and HTTP."""

import http.client
import json
import ssl
import subprocess
import time
import tomllib

# A command that outlives its own timeout by this much is recorded as giving no answer.
COMMAND_LIMIT_S = 120
PATIENCE_S = 90


def wait_until(condition, limit_s=PATIENCE_S):
    """Returns the condition's first true value, or None if time runs out. The checker judges what that means."""
    deadline = time.monotonic() + limit_s
    while time.monotonic() < deadline:
        if value := condition():
            return value
        time.sleep(0.03)
    return None


class Cluster:
    def __init__(self, binary, folder):
        self.binary = binary.resolve()
        self.folder = folder.resolve()
        self.fabric = tomllib.loads((folder / "fabric.toml").read_text())
        layout = tomllib.loads((folder / "cluster.toml").read_text())
        self.nodes = {node["name"]: node for node in layout["nodes"]}
        self._tokens = {
            holder: (folder / f"credentials/{holder}.token").read_text().strip()
            for holder in ("viewer", "operator", "scheduler")
        }
        self._tls = None
        if "listen" in layout:
            self._tls = ssl.create_default_context(cafile=folder / "credentials/ca.pem")
            # Nodes may have been moved to other machines since their certificates were made.
            self._tls.check_hostname = False
        self.spines = {}
        for kind in ("static", "rotor", "demand_aware"):
            first = sum(map(len, self.spines.values()))
            self.spines[kind] = list(range(first, first + self.fabric[kind]["spines"]))
        self.duplex = self.fabric["demand_aware"]["duplex"]
        self.emulated = "switch:0" in self.nodes

    def split(self):
        """Gives each machine its share of the folder's files, as they are now."""
        subprocess.run(self.command("cluster", "split"), check=True, stdout=subprocess.DEVNULL)

    def named(self, role):
        return [name for name in self.nodes if name.startswith(role + ":")]

    def host_of(self, tor):
        return f"tor:{tor * len(self.named('tor')) // self.fabric['tors']}"

    def share(self, name):
        """The folder that has only the keys of that node's machine."""
        return self.folder / "machines" / self.nodes[name]["host"]

    def command(self, *words, folder=None):
        return [self.binary, *map(str, words), "--cluster", folder or self.folder]

    def run(self, *words, text=None, limit_s=COMMAND_LIMIT_S):
        """Runs a command with `text` as its input, and returns the fields of its event."""
        try:
            done = subprocess.run(
                self.command(*words, "--json"), input=text, capture_output=True, text=True, timeout=limit_s
            )
        except subprocess.TimeoutExpired:
            return {"through": "cli", "code": None, "reply": None, "error": "hung"}
        reply = json.loads(done.stdout) if done.stdout else None
        return {"through": "cli", "code": done.returncode, "reply": reply, "error": done.stderr.strip()}

    def fetch(self, name, method, path, text=None, limit_s=1.5, parse=json.loads):
        """Makes one HTTP request of a node, and returns the fields of its event."""
        address = self.nodes[name]["host"], self.nodes[name]["http_port"]
        if self._tls:
            connection = http.client.HTTPSConnection(*address, timeout=limit_s, context=self._tls)
        else:
            connection = http.client.HTTPConnection(*address, timeout=limit_s)
        holder = "scheduler" if path.startswith("/v1/notices") else "viewer" if method == "GET" else "operator"
        try:
            connection.request(method, path, text, {"Authorization": f"Bearer {self._tokens[holder]}"})
            response = connection.getresponse()
            return {"through": name, "code": response.status, "reply": parse(response.read().decode()), "error": ""}
        except (OSError, http.client.HTTPException) as error:
            return {"through": name, "code": None, "reply": None, "error": type(error).__name__}
        finally:
            connection.close()
