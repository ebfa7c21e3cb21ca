"""The agent against a gNMI server on stock gRPC, which shares no code with it, and whose model is not SONiC's."""

import json
import queue
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from pathlib import Path

import grpc
import pytest
from gnmi_support import AGENT, CIRCUITS, SPINE, Relay, attach, light, make_certificates, restart_agent, write_devices
from live_support import wait_until, write_inputs
from operator_support import Rig

sys.path.insert(0, str(Path(__file__).parents[2]))
from tests.history.recorder.messages import generate  # noqa: E402

PORTS = range(1, 17)
OUTPUTS = 100  # Output n is numbered 100 + n.
DARK, LIT = 0, 2
MODEL = f"""cabling = [{", ".join(f'{{ tor = {n - 1}, a = "{n}", b = "{OUTPUTS + n}" }}' for n in PORTS)}]
[device.model]
connection_id = "{{a}}"
connection_path = "/links/link[name={{id}}]"
connection_value = '{{"config": {{"out": {{b}}}}}}'
block_path = "/ports/port[number={{port}}]/config/shut"
block_value = "true"
unblock_value = "false"
status_path = "/ports/port[number={{port}}]/state/status"
peer_path = "/ports/port[number={{port}}]/state/peer"
tuned = "{LIT}"
"""


class Server:
    """Its ports and statuses are numbers, and each leaf that it sends has the next type that can hold one.

    It takes a leaf only with its own type. An `old` one knows only the fields of gNMI 0.2.2.
    """

    def __init__(self, folder, old=False, credentials=None, options=(), compression=None):
        self.gnmi = gnmi = generate("gnmi", folder)
        self.old, self.password, self.failed_logins = old, None, 0
        self.links, self.streams, self.lock, self.leaves_sent = {}, [], threading.Lock(), 0
        self.shut, self.open_calls, self.login_code = {}, [], grpc.StatusCode.UNAUTHENTICATED
        methods = {
            "Capabilities": (grpc.unary_unary_rpc_method_handler, self.capabilities, gnmi.CapabilityRequest),
            "Get": (grpc.unary_unary_rpc_method_handler, self.get, gnmi.GetRequest),
            "Set": (grpc.unary_unary_rpc_method_handler, self.set, gnmi.SetRequest),
            "Subscribe": (grpc.stream_stream_rpc_method_handler, self.subscribe, gnmi.SubscribeRequest),
        }
        handlers = {name: kind(self.after_login(call), request.FromString, lambda answer: answer.SerializeToString())
                    for name, (kind, call, request) in methods.items()}
        self.server = grpc.server(ThreadPoolExecutor(16), [grpc.method_handlers_generic_handler("gnmi.gNMI", handlers)],
                                  options=options, compression=compression)
        self.knocks, self.check = [], lambda call, request, context: None
        health = {"Check": grpc.unary_unary_rpc_method_handler(self.knock)}
        self.server.add_generic_rpc_handlers([grpc.method_handlers_generic_handler("grpc.health.v1.Health", health)])
        port = (self.server.add_secure_port("127.0.0.1:0", credentials) if credentials
                else self.server.add_insecure_port("127.0.0.1:0"))
        self.address = f"127.0.0.1:{port}"

    def __enter__(self):
        self.server.start()
        return self

    def __exit__(self, *error):
        self.server.stop(0)

    def after_login(self, call):
        def checked(request, context):
            given = dict(context.invocation_metadata()).get("password")
            if given != self.password and call not in self.open_calls:
                self.failed_logins += 1
                context.abort(self.login_code, f"{given} is wrong")
            self.check(call, request, context)
            return call(request, context)

        return checked

    def path(self, *elements):
        if self.old:
            return {"element": [each if isinstance(each, str) else "{}[{}={}]".format(*each) for each in elements]}
        return {"elem": [{"name": each} if isinstance(each, str)
                         else {"name": f"maker:{each[0]}", "key": [{"key": each[1], "value": str(each[2])}]}
                         for each in elements]}

    def port_in(self, path):
        return path.element[1].strip("]").partition("=")[2] if self.old else path.elem[1].key[0].value

    def state_of(self, port):
        peer = self.links.get(port, 0)
        return self.row(port, LIT if peer and not self.shut.get(port) else DARK, peer)

    def leaf(self, number, *elements):
        text = str(number)
        values = [{"uint_val": number}, {"int_val": number}, {"double_val": number}, {"float_val": number},
                  {"decimal_val": {"digits": 10 * number, "precision": 1}}, {"ascii_val": text},
                  {"bytes_val": text.encode()}, {"leaflist_val": {"element": [{"uint_val": number}]}},
                  {"json_val": text.encode()}, {"string_val": text}]
        self.leaves_sent += 1
        value = {"value": {"value": text.encode()}} if self.old else {"val": values[self.leaves_sent % len(values)]}
        return {"path": self.path(*elements), **value}

    def row(self, port, status, peer=0):
        update = [self.leaf(peer, "peer"), self.leaf(status, "status"),
                  {"path": self.path("diagnosis"), "val": {"proto_bytes": b"\xff"}}]
        return self.gnmi.SubscribeResponse(
            update={"prefix": self.path("ports", ("port", "number", port), "state"), "update": update})

    def knock(self, request, context):
        self.knocks.append(dict(context.invocation_metadata()))
        return b""

    def capabilities(self, request, context):
        version = "0.2.2" if self.old else "0.10.0"
        return self.gnmi.CapabilityResponse(supported_encodings=["JSON"], gNMI_version=version)

    def get(self, request, context):
        with self.lock:
            return self.gnmi.GetResponse(notification=[
                {"prefix": self.path("links"), "update": [self.leaf(out, ("link", "name", name), "config", "out")]}
                for name, out in self.links.items()] + [
                {"update": [{"path": self.path("ports", ("port", "number", port), "config", "shut"),
                             "val": {"bool_val": shut}} for port, shut in self.shut.items()]}])

    def set(self, request, context):
        values = [json.loads(each.value.value if self.old else each.val.json_val or str(each.val.bool_val).lower())
                  for each in request.update]
        if not self.old and any(each.val.json_val in (b"true", b"false") for each in request.update):
            context.abort(grpc.StatusCode.INTERNAL, "expected a bool")
        with self.lock:
            rows = [self.row(port, DARK) for port in map(self.port_in, request.delete) if self.links.pop(port, None)]
            ports = [self.port_in(each.path) for each in request.update]
            for port, value in zip(ports, values):
                if isinstance(value, bool):
                    self.shut[port] = value
                else:
                    self.links[port] = value["config"]["out"]
            rows += map(self.state_of, set(ports))
            for stream in self.streams:
                for row in rows:
                    stream.put(row)
        return self.gnmi.SetResponse()

    def subscribe(self, requests, context):
        stream = queue.Queue()
        context.add_callback(lambda: stream.put(None))
        with self.lock:
            for port in [*PORTS, *(OUTPUTS + each for each in PORTS)]:
                stream.put(self.state_of(str(port)))
            stream.put(self.gnmi.SubscribeResponse(sync_response=True))
            self.streams.append(stream)
        return iter(stream.get, None)


@pytest.mark.parametrize("old", [False, True], ids=["typed_values", "old_fields"])
def test_a_new_agent_reads_back_circuits_whose_leaves_are_not_text(rig, tmp_path, old):
    with Server(tmp_path, old) as server:
        attach(rig, server, MODEL)
        light(rig)
        assert server.links == {"1": 102, "3": 104}
        restart_agent(rig)
        wait_until(lambda: rig.metric(AGENT, "switch_lit_circuits") == len(CIRCUITS))
        assert rig.metric(AGENT, "switch_moves_total") == rig.metric(AGENT, "switch_repeated_moves_total") == 0
        rig.heliostat("schedule", "pin", SPINE, 0, 5)
        assert server.links == {"1": 106, "3": 104}


def first_login(tmp_path):
    """The server's keys, the agent's password file, and the keys of devices.toml that name them."""
    make_certificates(tmp_path, "device", known_as="DNS:ocs-1")
    keys = grpc.ssl_server_credentials([[(tmp_path / f"device.{kind}").read_bytes() for kind in ("key", "pem")]])
    password = tmp_path / "password"
    password.write_text("first-secret\n")
    return keys, password, f'ca = "../device.pem"\nusername = "agent"\npassword_file = "{password}"\n'


def test_a_password_that_is_refused_as_unknown_is_held_back(rig, tmp_path):
    keys, password, access = first_login(tmp_path)
    with Server(tmp_path, credentials=keys) as server:
        server.password, server.open_calls, server.login_code = "other", [server.capabilities], grpc.StatusCode.UNKNOWN
        write_devices(rig.folder, server, f'server_name = "ocs-1"\n{access}{MODEL}')
        began = time.monotonic()
        restart_agent(rig)
        wait_until(lambda: server.failed_logins > 3)
        assert time.monotonic() - began >= 2  # The first pause. A slow machine only lengthens it.
        password.write_text("other")
        wait_until(lambda: server.streams)


def test_a_stale_password_stops_no_circuit_is_never_shown_and_is_mended_without_a_restart(rig, tmp_path, capfd):
    def refused(status):
        return any("refuses the agent's login" in each for each in status["troubles"])

    keys, password, access = first_login(tmp_path)
    with Server(tmp_path, credentials=keys) as server:
        server.password = "first-secret"
        write_devices(rig.folder, server, access + MODEL)
        restart_agent(rig)
        rig.status_when(lambda status: "has no contact" in str(status["troubles"]))
        attach(rig, server, f'server_name = "ocs-1"\n{access}{MODEL}')
        light(rig)

        server.password = "second-secret"
        status = rig.status_when(refused)
        assert "username" not in wait_until(lambda: server.knocks)[0]
        assert rig.circuits("lit") == CIRCUITS
        assert "first-secret" not in str(status) + capfd.readouterr().err
        password.write_text("second-secret\n")
        rig.status_when(lambda status: not refused(status))
        rig.heliostat("schedule", "pin", SPINE, 0, 5)
        assert 0 < server.failed_logins < 10


def test_a_server_that_takes_no_new_call_but_keeps_the_subscription_is_a_trouble(rig, tmp_path):
    with Server(tmp_path) as server:
        attach(rig, server, MODEL)
        light(rig)
        server.server.stop(grace=600)
        rig.status_when(lambda status: "can move no circuit" in str(status["troubles"]))
        assert rig.circuits("lit") == CIRCUITS


def test_a_renewed_certificate_is_used_after_a_goaway_and_the_subscription_runs_on(rig, tmp_path, capfd):
    def renew():
        make_certificates(tmp_path, "device", known_as="DNS:ocs-1")
        keys = [(tmp_path / f"device.{kind}").read_bytes() for kind in ("key", "pem")]
        return grpc.ssl_server_certificate_configuration([keys])

    def present():
        shown.append(len(issued))
        return issued[-1]

    issued, shown = [renew()], []
    keys = grpc.dynamic_ssl_server_credentials(issued[0], present)
    with Server(tmp_path, credentials=keys, options=[("grpc.max_connection_age_ms", 1000)]) as server:
        attach(rig, server, f'server_name = "ocs-1"\nca = "../device.pem"\n{MODEL}')
        light(rig)
        assert "is in contact" in capfd.readouterr().err
        issued.append(renew())
        wait_until(lambda: shown.count(2) >= 3)
        rig.heliostat("schedule", "pin", SPINE, 0, 5)
        assert server.links == {"1": 106, "3": 104} and "is in contact" not in capfd.readouterr().err


@pytest.mark.parametrize("habit", [{"compression": grpc.Compression.Gzip}, {"compression": grpc.Compression.Deflate},
                                   {"options": [("grpc.max_concurrent_streams", 1)]}],
                         ids=["gzip", "deflate", "one_stream"])
def test_a_server_may_compress_its_answers_or_take_one_call_on_each_connection(rig, tmp_path, habit):
    """Bugs 4013 and 4014."""
    with Server(tmp_path, **habit) as server:
        attach(rig, server, MODEL)
        light(rig)
        assert server.links == {"1": 102, "3": 104}


def test_a_call_that_has_ended_is_not_reset(rig, tmp_path):
    """Bug 4281. Servers hang up on a client that resets many streams.

    Each second the agent also reads the state by a subscription, which stays open at both ends until it is reset.
    """
    data, reset = 0, 3  # Types of frame.
    end_stream = 1

    def streams_with(kind, flags=0):
        found = set()
        for number, sent in list(relay.sent.items()):
            frames = sent[24:]  # After the preface.
            while len(frames) >= 9:
                if frames[3] == kind and frames[4] & flags == flags:
                    found.add((number, frames[5:9]))
                frames = frames[9 + int.from_bytes(frames[:3], "big"):]
        return found

    with Server(tmp_path) as server, closing(Relay(server)) as relay:
        relay.sent = {}
        attach(rig, relay, MODEL)
        light(rig)
        earlier = streams_with(data, end_stream)
        for tor in range(4, 12, 2):
            rig.heliostat("schedule", "pin", SPINE, tor, tor + 1)
        calls = streams_with(data, end_stream) - earlier
        assert len(calls) >= 4 and not calls & streams_with(reset)


def test_a_long_refusal_fails_only_its_own_circuit(rig, tmp_path, capfd):
    """Bug 4011."""
    def refuse_one(call, request, context):
        if call == server.set and any(b"108" in each.val.json_val for each in request.update):
            context.abort(grpc.StatusCode.INVALID_ARGUMENT, "108 is kept for tests. " + "x" * 60000)

    with Server(tmp_path) as server:
        server.check = refuse_one
        attach(rig, server, MODEL)
        light(rig)
        rig.heliostat("schedule", "pin", SPINE, 6, 7, "--timeout", 1, status=1)
        rig.status_when(lambda status: status["switches"][0]["failed_ports"])
        assert rig.circuits("lit") == CIRCUITS
        said = capfd.readouterr().err.partition("is in contact")[2]
        assert "108 is kept for tests" in said and "x" * 1000 not in said and "no contact" not in said


@pytest.mark.parametrize("code, refused", [("UNAVAILABLE", "capabilities"), ("OUT_OF_RANGE", "subscribe")])
def test_a_server_that_refuses_is_asked_less_and_less_often(rig, tmp_path, code, refused):
    """Bug 4012. Each attempt has connections of its own, and a slow machine only lengthens the pauses."""
    def refuse(call, request, context):
        if call == getattr(server, refused):
            attempts.setdefault(context.peer(), time.monotonic())
        if call == getattr(server, refused) or code == "UNAVAILABLE":
            context.abort(grpc.StatusCode[code], "too busy")

    attempts = {}
    with Server(tmp_path) as server:
        server.check = refuse
        write_devices(rig.folder, server, f"timeout_ms = 200\n{MODEL}")
        restart_agent(rig)
        wait_until(lambda: len(attempts) >= 7)
        times = sorted(attempts.values())
        assert times[6] - times[0] >= (3.4 if code == "UNAVAILABLE" else 6.2)
        server.check = lambda call, request, context: None
        wait_until(lambda: rig.metric(AGENT, "switch_device_reachable") == 1)


def test_a_stock_server_that_loses_power_loses_its_circuits_and_gets_them_back(rig, tmp_path):
    """No connection is closed: the old ones carry nothing more, and new ones find a device with no circuits."""
    with Server(tmp_path) as server, Server(tmp_path) as rebooted, closing(Relay(server)) as relay:
        attach(rig, relay, MODEL)
        light(rig)
        relay.device = rebooted
        relay.cut_power()
        wait_until(lambda: rebooted.links == {"1": 102, "3": 104})
        wait_until(lambda: rig.circuits("lit") == CIRCUITS)
        assert rig.metric(AGENT, "switch_repeated_moves_total") >= len(CIRCUITS)


class TwoWayServer(Server):
    """Each cross-connect joins two ports both ways, and a port can be in only one."""

    def state_of(self, port):
        peer = self.links.get(port) or next((int(near) for near, far in self.links.items() if str(far) == port), 0)
        return self.row(port, LIT if peer else DARK, peer)

    def set(self, request, context):
        with self.lock:
            gone = [self.port_in(each) for each in request.delete]
            links = {port: peer for port, peer in self.links.items() if port not in gone}
            for each in request.update:
                links[self.port_in(each.path)] = json.loads(each.val.json_val)["config"]["out"]
            if len({*map(int, links), *links.values()}) < 2 * len(links):
                context.abort(grpc.StatusCode.INVALID_ARGUMENT, "a port is in use")
            changed = {str(port) for link in links.items() ^ self.links.items() for port in link}
            self.links = links
            for stream in self.streams:
                for port in changed:
                    stream.put(self.state_of(port))
        return self.gnmi.SetResponse()


def test_two_way_ports_get_one_cross_connect_for_each_link(heliostat, binary, tmp_path):
    """Bug 4015."""
    write_inputs(tmp_path, 1)
    fabric = tmp_path / "f.toml"
    fabric.write_text(fabric.read_text().replace("[demand_aware]", "[demand_aware]\nduplex = true"))
    cables = ", ".join(f'{{ tor = {n - 1}, a = "{n}", b = "{n}" }}' for n in PORTS)
    heliostat("up", "--fabric", "f.toml", "--no-restart")
    try:
        with closing(Rig(heliostat, binary, tmp_path / "heliostat-cluster")) as rig, TwoWayServer(tmp_path) as server:
            attach(rig, server, f"cabling = [{cables}]\n" + MODEL.partition("\n")[2])
            rig.healthy()
            rig.heliostat("schedule", "pause")
            rig.heliostat("schedule", "pin", SPINE, 1, 0)
            rig.heliostat("schedule", "pin", SPINE, 2, 3)
            assert server.links == {"1": 2, "3": 4}
            restart_agent(rig)
            wait_until(lambda: rig.metric(AGENT, "switch_lit_circuits") == 4)
            assert rig.metric(AGENT, "switch_moves_total") == 0
            for pair in [(1, 0), (2, 3)]:
                rig.heliostat("schedule", "unpin", SPINE, *pair)
            rig.heliostat("schedule", "pin", SPINE, 3, 1)
            assert server.links == {"2": 4}
            assert rig.circuits("lit") == {(SPINE, 1, 3), (SPINE, 3, 1)}
            assert rig.metric(AGENT, "switch_repeated_moves_total") == 0
    finally:
        heliostat("down")
