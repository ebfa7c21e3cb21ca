"""A bare rollback after one that only cancelled a waiting schedule."""

import subprocess
import time

from live_support import wait_until
from operator_support import connect, schedule


def test_it_does_not_undo_a_numbered_one(rig, tmp_path):
    for name, dst in [("good", 1), ("bad", 2), ("later", 3)]:
        (tmp_path / name).write_text(schedule(connect(6, [0, dst])))
    rig.heliostat("schedule", "pause")
    rig.heliostat("schedule", "apply", "good")
    rig.heliostat("schedule", "apply", "bad")
    command = [rig.binary, "schedule", "apply", "later", "--at", str(int(time.time()) + 86400)]
    with subprocess.Popen(command, cwd=tmp_path) as client:
        try:
            wait_until(lambda: "--at" in rig.heliostat("history").stdout)
        finally:
            client.kill()
    rig.heliostat("schedule", "rollback")
    rig.heliostat("schedule", "rollback", 3)
    assert rig.circuits("committed") == {(6, 0, 1)}
    rig.heliostat("schedule", "rollback")
    assert rig.circuits("committed") == {(6, 0, 1)}


def test_a_second_one_does_not_claim_to_have_rolled_back(rig, tmp_path):
    (tmp_path / "plan").write_text(schedule(connect(6, [0, 1])))
    rig.heliostat("schedule", "apply", "plan")
    assert "has been rolled back" in rig.heliostat("schedule", "rollback").stdout
    rig.heliostat("schedule", "resume")
    said = rig.heliostat("schedule", "rollback").stdout
    assert "nothing was changed" in said and "rolled back" not in said and "pauses" not in said
