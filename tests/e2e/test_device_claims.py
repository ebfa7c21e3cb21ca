"""A device that has seen a later agent than the log knows of."""

import shutil
import subprocess

from gnmi_support import Device
from operator_support import delete_memos


def test_a_device_takes_the_agents_of_a_log_that_was_put_back_once_restarted(rig, heliostat, tmp_path):
    device = Device(rig.binary, tmp_path)
    heliostat("down")
    (rig.folder / "devices.toml").write_text(f'version = 1\n[[device]]\nspine = 6\naddress = "{device.address}"\n')
    shutil.copytree(rig.folder / "data", tmp_path / "copy")
    device.start()
    try:
        for _ in range(3):
            heliostat("up")
            heliostat("down")
        shutil.rmtree(rig.folder / "data")
        shutil.copytree(tmp_path / "copy", rig.folder / "data")
        delete_memos(rig.folder)
        with subprocess.Popen([rig.binary, "up"], cwd=tmp_path):
            rig.status_when(lambda status: "restart its gNMI server" in str(status["troubles"]))
            device.kill()
            device.start()
            rig.healthy()
    finally:
        device.kill()
        device.holder.close()
