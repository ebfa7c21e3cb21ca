"""An emulated gNMI device, a client of it that shares no code with the agent, and a network that can fail."""

import select
import signal
import socket
import subprocess
import threading
from contextlib import suppress
from pathlib import Path

from live_support import wait_until
from operator_support import connect, schedule

API = Path(__file__).parents[2] / "api"
SPINE = 6
AGENT = f"switch:{SPINE}"
PAIRS = [[0, 1], [2, 3]]
CIRCUITS = {(SPINE, *pair) for pair in PAIRS}


def write_devices(folder, device, more=""):
    (folder / "devices.toml").write_text(
        f'version = 1\n[[device]]\nspine = {SPINE}\naddress = "{device.address}"\n{more}')


def restart_agent(rig):
    rig.kill(AGENT)
    rig.start(AGENT)


def stop_agent(rig):
    rig.signal(AGENT, signal.SIGTERM)
    assert rig.started[rig.pids[AGENT]].wait() == -signal.SIGTERM


def attach(rig, device, more=""):
    """The first agent on a device waits out its timeout, so that is short."""
    write_devices(rig.folder, device, f"timeout_ms = 2000\n{more}")
    restart_agent(rig)
    wait_until(lambda: rig.metric(AGENT, "switch_device_reachable") == 1)


def attach_with_long_timeout(rig, device, timeout_ms):
    attach(rig, device)
    write_devices(rig.folder, device, f"timeout_ms = {timeout_ms}")
    stop_agent(rig)
    rig.start(AGENT)
    wait_until(lambda: rig.metric(AGENT, "switch_device_reachable") == 1)


def light(rig):
    rig.healthy()
    rig.heliostat("schedule", "pause")
    (rig.folder.parent / "s.jsonl").write_text(schedule(connect(SPINE, *PAIRS)))
    rig.heliostat("schedule", "apply", "s.jsonl")
    assert rig.circuits("lit") == CIRCUITS


def protoc(action, given):
    return subprocess.run(["protoc", "-I", API, action, "gnmi.proto"], input=given, capture_output=True,
                          check=True).stdout


def path(*names):
    return " ".join(f'elem {{ name: "{name}" }}' for name in names)


def make_certificates(folder, *names, known_as="IP:127.0.0.1"):
    for name in names:
        subprocess.run(["openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes",
                        "-subj", f"/CN={name}", "-addext", f"subjectAltName={known_as}",
                        "-keyout", f"{name}.key", "-out", f"{name}.pem"], cwd=folder, check=True)


class Device:
    def __init__(self, binary, folder):
        self.holder = socket.socket()  # Keeps the port ours while the device is down.
        self.holder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        self.holder.bind(("127.0.0.1", 0))
        self.address = f"127.0.0.1:{self.holder.getsockname()[1]}"
        self.command = [binary, "device", "--listen", self.address, "--fabric", folder / "f.toml"]
        self.folder = folder
        self.process = None

    def start(self, *options):
        self.process = subprocess.Popen([*self.command, *options], cwd=self.folder)

    def kill(self):
        if self.process:
            self.process.kill()
            self.process.wait()

    def call(self, method, request=""):
        """Returns gRPC's status, and the answers in protobuf's text form, on one line."""
        names = "Capability" if method == "Capabilities" else method
        body = protoc(f"--encode=gnmi.{names}Request", request.encode())
        headers = self.folder / "headers"

        def answered():
            done = subprocess.run(
                ["curl", "-q", "-s", "--noproxy", "*", "--http2-prior-knowledge", "-D", headers, "-H", "te: trailers",
                 "-H", "content-type: application/grpc", "--data-binary", "@-",
                 f"http://{self.address}/gnmi.gNMI/{method}"],
                input=len(body).to_bytes(5, "big") + body, capture_output=True, timeout=120)
            return done if "grpc-status" in headers.read_text() else None

        frames, words = wait_until(answered).stdout, []
        while frames:
            end = 5 + int.from_bytes(frames[1:5], "big")
            words += protoc(f"--decode=gnmi.{names}Response", frames[5:end]).decode().split()
            frames = frames[end:]
        return int(headers.read_text().partition("grpc-status:")[2].split()[0]), " ".join(words)


class Relay:
    """Passes connections on to a device, or closes them at once while `refusing`."""

    def __init__(self, device, host="127.0.0.1"):
        self.device = device
        self.listener = socket.create_server((host, 0))
        self.address = f"{host}:{self.listener.getsockname()[1]}"
        self.refusing = False
        self.connections = 0
        self.cut = 0
        self.swallowed = b""
        self.sent = None  # If a dict, it gets what the client has sent on each connection.
        self.set_takes_s = 0  # If it makes a circuit. Pings pass meanwhile.
        threading.Thread(target=self.accept, daemon=True).start()

    def cut_power(self):
        """The connections that are open stay so, and carry nothing more."""
        self.cut = self.connections

    def close(self):
        self.listener.shutdown(socket.SHUT_RDWR)
        self.listener.close()

    def accept(self):
        with suppress(OSError):
            while True:
                client = self.listener.accept()[0]
                self.connections += 1
                threading.Thread(target=self.carry, args=(client, self.connections), daemon=True).start()

    def carry(self, client, number):
        with suppress(OSError), client, socket.create_connection(self.device.address.split(":")) as server:
            while not self.refusing:
                end = select.select([client, server], [], [])[0][0]
                if number <= self.cut:
                    end = client
                if not (data := end.recv(1 << 16)):
                    return
                if end is client and self.sent is not None:
                    self.sent[number] = self.sent.get(number, b"") + data
                if number <= self.cut:
                    self.swallowed += data
                elif end is client and self.set_takes_s and b"a_side" in data:
                    self.hold_data(data, server)
                else:
                    (server if end is client else client).sendall(data)

    def hold_data(self, frames, server):
        held = b""
        while frames:
            end = 9 + int.from_bytes(frames[:3], "big")
            if frames[3] == 0:  # DATA, in HTTP/2.
                held += frames[:end]
            else:
                server.sendall(frames[:end])
            frames = frames[end:]
        threading.Timer(self.set_takes_s, server.sendall, [held]).start()
