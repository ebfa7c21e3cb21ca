"""What `notices ready` says of circuits on a real device."""

from gnmi_support import Device, light, restart_agent, write_devices
from live_support import wait_until
from test_notices import HEADER, ask, row


def circuits_lit(rig, src, dst):
    def asked_in_time():
        rig.post("/v1/notices?job=a&replace=true", HEADER + row(0, src, dst, 10_000_000))
        answer = ask(rig, "a").body
        return answer.get("circuits_wanted") == 1 and answer

    return wait_until(asked_in_time)["circuits_lit"]


def test_a_circuit_on_a_failed_port_is_not_lit_and_its_neighbour_is(rig, binary, tmp_path):
    device = Device(binary, tmp_path)
    try:
        device.start()
        write_devices(rig.folder, device)
        restart_agent(rig)
        light(rig)
        wait_until(lambda: circuits_lit(rig, 0, 1) == 1)
        device.kill()
        device.start("--failed-port", "1A")
        rig.status_when(lambda status: any(switch["failed_ports"] for switch in status["switches"]))
        wait_until(lambda: circuits_lit(rig, 2, 3) == 1)
        assert circuits_lit(rig, 0, 1) == 0
    finally:
        device.kill()
        device.holder.close()
