"""An agent has seen another claim its device, and is restarted while the configuration is locked."""

import signal
import time

from gnmi_support import AGENT, Device, attach, light, restart_agent
from live_support import wait_until

RIVAL = "extension { master_arbitration { election_id { high: 18000000000000000000 } } }"


def test_the_successor_of_a_deposed_agent_lights_nothing_on_a_locked_device(rig, tmp_path):
    device = Device(rig.binary, tmp_path)
    device.start()
    try:
        attach(rig, device)
        light(rig)
        time.sleep(1.5)  # So that it is idle.
        assert device.call("Set", RIVAL)[0] == 0
        wait_until(lambda: rig.metric(AGENT, "switch_device_reachable") == 0)
        device.process.send_signal(signal.SIGUSR1)
        restart_agent(rig)
        time.sleep(3.5)
        assert rig.metric(AGENT, "switch_device_reachable") == 0
    finally:
        device.kill()
        device.holder.close()
