"""What a switch agent takes for a sign that its device still runs."""

import time
from contextlib import closing
from types import SimpleNamespace

import pytest
from gnmi_support import AGENT, CIRCUITS, Relay, attach, light
from test_gnmi_servers import MODEL, Server, first_login


class SlowToRefuse(Server):
    """Pauses before it refuses a password, as PAM does."""

    knock_takes_s = 0

    def knock(self, request, context):
        time.sleep(self.knock_takes_s)
        return super().knock(request, context)

    def after_login(self, call):
        checked = super().after_login(call)

        def paused(request, context):
            if dict(context.invocation_metadata()).get("password") != self.password:
                time.sleep(1.5)
            return checked(request, context)

        return paused


def circuits_stop_within(rig, seconds):
    deadline = time.monotonic() + seconds
    while time.monotonic() < deadline:
        if rig.metric(AGENT, "switch_lit_circuits") < len(CIRCUITS):
            return True
        time.sleep(0.02)
    return False


def test_circuits_stop_when_a_device_loses_power_after_its_server_began_to_stop(rig, tmp_path):
    with Server(tmp_path) as server:
        host, port = server.address.split(":")
        server.holder = SimpleNamespace(getsockname=lambda: (host, int(port)))
        with closing(Relay(server)) as relay:
            attach(rig, relay, MODEL)
            light(rig)
            server.server.stop(grace=600)
            time.sleep(5)  # For two pings.
            relay.cut_power()
            assert circuits_stop_within(rig, 7)


@pytest.mark.parametrize("knock_takes_s", [0, 0.04], ids=["prompt otherwise", "busy, bug 5141"])
def test_a_password_that_is_refused_slowly_stops_no_circuit(rig, tmp_path, knock_takes_s):
    keys, _, access = first_login(tmp_path)
    with SlowToRefuse(tmp_path, credentials=keys) as server:
        server.password = "first-secret"
        attach(rig, server, f'server_name = "ocs-1"\n{access}{MODEL}')
        light(rig)
        time.sleep(1.5)  # For a probe at the usual pace.
        server.password, server.knock_takes_s = "second-secret", knock_takes_s
        assert not circuits_stop_within(rig, 9)
