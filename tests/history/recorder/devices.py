"""Puts a `heliostat device` behind each demand-aware spine, and asks it over gNMI what it has lit."""

import json
import time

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


def tor_at(port):
    return int(port[:-1]) - 1


class Devices:
    def __init__(self, cluster, out, rng):
        self._cluster = cluster
        self._gnmi = generate("gnmi", out)
        spines = cluster.spines["demand_aware"]
        self.habits = {f"device:{spine}": habits for spine, habits in zip(spines, rng.sample(HABITS, len(spines)))}
        self.lit = {}  # By device, at the last look.
        entries = [f'[[device]]\nspine = {spine}\naddress = "{self._address(spine)}"\n' for spine in spines]
        (cluster.folder / "devices.toml").write_text("version = 1\n" + "".join(entries))

    def command(self, name):
        words = ["--listen", self._address(name.split(":")[1]), "--fabric", self._cluster.folder / "fabric.toml"]
        return [self._cluster.binary, "device", *words, *(f"--habit={habit}" for habit in self.habits[name])]

    def watcher(self, name, log):
        """Returns a function that takes one look. It records the looks on both sides of a change, and a few others."""
        import grpc  # Only recordings with devices need it.

        spine = int(name.split(":")[1])
        channel = grpc.insecure_channel(self._address(spine), CHANNEL_OPTIONS)
        get = channel.unary_unary("/gnmi.gNMI/Get", response_deserializer=self._gnmi.GetResponse.FromString)
        held, recorded_at = None, 0

        def read(prefix, names):
            path = {"elem": [{"name": name} for name in names]}
            request = self._gnmi.GetRequest(prefix=prefix, path=[path], encoding="JSON_IETF")
            updates = [update for news in get(request.SerializeToString(), 1).notification for update in news.update]
            return json.loads(updates[0].val.json_ietf_val) if updates else {}

        def look():
            nonlocal held, recorded_at
            start = time.time()
            try:
                lit = lit_circuits(read(*STATE), read(*CONFIGURATION))
            except grpc.RpcError:
                self.lit[name] = None
                return
            sight = {"start": start, "end": time.time(), "spine": spine, "lit": lit}
            changed = lit != self.lit.get(name)
            if changed and held:
                log.add("device", **held)
            held, self.lit[name] = sight, lit
            if changed or start > recorded_at + REPEAT_S:
                log.add("device", **sight)
                held, recorded_at = None, start

        return look

    def _address(self, spine):
        return f"{self._cluster.nodes[f'switch:{spine}']['host']}:{FIRST_PORT + int(spine)}"


def lit_circuits(state, configuration):
    """Those that both show. The state of a device that polls may be a second old, and a cross-connect may be dark."""
    connects = configuration.get("sonic-ocs:OCS_CROSS_CONNECT_LIST", [])
    return sorted(
        [tor_at(a), tor_at(b)]
        for a, b in ((connect["a_side"], connect["b_side"]) for connect in connects)
        if (state[a]["oper_status"], state[a]["target_simplex_port_id"]) == ("connected", b)
    )
