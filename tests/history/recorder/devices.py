"""Runs each device of the demand-aware spines as a `heliostat device`, and asks it over gNMI what it has lit."""

import json
import time

from .cabling import DEVICES, follow_light
from .messages import generate

# One spine has each of these.
HABITS = (["sonic"], [], ["peer-first", "acts-late", "merges-updates", "stamps-backwards"])
# A device that polls its ports once a second needs two polls for a move, and is slow to take the Set.
SLOWEST_MOVE_S = 2.2
FIRST_PORT = 9339
REPEAT_S = 0.2
CHANNEL_OPTIONS = [
    ("grpc.enable_http_proxy", 0),
    ("grpc.initial_reconnect_backoff_ms", 100),
    ("grpc.max_reconnect_backoff_ms", 100),
]
STATE = ({"target": "STATE_DB"}, ["OCS_PORT_TABLE"])
CONFIGURATION = ({"origin": "openconfig"}, ["sonic-ocs:sonic-ocs", "OCS_CROSS_CONNECT", "OCS_CROSS_CONNECT_LIST"])


class Devices:
    def __init__(self, cluster, out, rng):
        self._cluster = cluster
        self._gnmi = generate("gnmi", out)
        spines = cluster.spines["demand_aware"]
        places = [f":{place}" for place in range(DEVICES)] if cluster.duplex else [""]
        self.names = {spine: [f"device:{spine}{place}" for place in places] for spine in spines}
        drawn = zip(spines, rng.sample(HABITS, len(spines)))
        self.habits = {name: habits for spine, habits in drawn for name in self.names[spine]}
        self.lit = {}  # By spine, at the last look.
        self.recorded_at = {}  # By spine, when the last look that the history has began.
        entries = [f'[[device]]\ndevice = {number}\naddress = "{self._address(name)}"\n'
                   for number, name in enumerate(self.habits)]
        (cluster.folder / "devices.toml").write_text("version = 1\n" + "".join(entries))

    def command(self, name):
        words = ["--listen", self._address(name), "--fabric", self._cluster.folder / "fabric.toml"]
        return [self._cluster.binary, "device", *words, *(f"--habit={habit}" for habit in self.habits[name])]

    def watcher(self, spine, log):
        """Returns a function that takes one look. It records the looks on both sides of a change, and a few others."""
        import grpc  # Only recordings with devices need it.

        channels = [grpc.insecure_channel(self._address(name), CHANNEL_OPTIONS) for name in self.names[spine]]
        held, self.recorded_at[spine] = None, 0

        def look():
            nonlocal held
            start = time.time()
            try:
                devices = list(map(self._lit_ports, channels))
                # Halves that were read at different moments could make up a circuit that never was.
                if list(map(self._lit_ports, channels[:-1])) != devices[:-1]:
                    return
            except grpc.RpcError:
                self.lit[spine] = None
                return
            lit = follow_light(self._cluster.fabric["tors"], devices)
            sight = {"start": start, "end": time.time(), "spine": spine, "lit": lit}
            changed = lit != self.lit.get(spine)
            if changed and held:
                log.add("device", **held)
            held, self.lit[spine] = sight, lit
            if changed or start > self.recorded_at[spine] + REPEAT_S:
                log.add("device", **sight)
                held, self.recorded_at[spine] = None, start

        return look

    def _read(self, channel, prefix, names):
        get = channel.unary_unary("/gnmi.gNMI/Get", response_deserializer=self._gnmi.GetResponse.FromString)
        path = {"elem": [{"name": name} for name in names]}
        request = self._gnmi.GetRequest(prefix=prefix, path=[path], encoding="JSON_IETF")
        updates = [update for news in get(request.SerializeToString(), 1).notification for update in news.update]
        return json.loads(updates[0].val.json_ietf_val) if updates else {}

    def _lit_ports(self, channel):
        """Those that both show. A polling device's state may be a second old, and a cross-connect may be dark."""
        state = self._read(channel, *STATE)
        connects = self._read(channel, *CONFIGURATION).get("sonic-ocs:OCS_CROSS_CONNECT_LIST", [])
        return {
            int(a[:-1]): int(b[:-1])
            for a, b in ((connect["a_side"], connect["b_side"]) for connect in connects)
            if (state[a]["oper_status"], state[a]["target_simplex_port_id"]) == ("connected", b)
        }

    def _address(self, name):
        host = self._cluster.nodes["switch:" + name.split(":")[1]]["host"]
        return f"{host}:{FIRST_PORT + list(self.habits).index(name)}"
