"""`fabric apply` beside other requests, and what its settings reach."""

import re
import subprocess
import tomllib

from live_support import SMALL_FABRIC


def write_fabric(path, tors=16, policy="adaptive"):
    path.write_text(SMALL_FABRIC.replace("tors = 16", f"tors = {tors}") + f'[planner]\npolicy = "{policy}"\n')
    return path


def saved_fabric(rig):
    return tomllib.loads((rig.folder / "fabric.toml").read_text())


def test_a_late_repeat_leaves_the_fabric_file_alone(heliostat, rig, tmp_path):
    first = ("fabric", "apply", write_fabric(tmp_path / "first.toml", policy="greedy"), "--request-id", 1)
    heliostat(*first)
    heliostat("fabric", "apply", write_fabric(tmp_path / "larger.toml", tors=24))
    assert rig.json(*first, status=1)["outcome"] == "replaced"
    assert saved_fabric(rig)["tors"] == rig.healthy()["tors"] == 24


def test_two_growths_at_once_take_turns(rig, tmp_path):
    commands = [
        subprocess.Popen([rig.binary, "fabric", "apply", write_fabric(tmp_path / f"{tors}.toml", tors),
                          "--cluster", rig.folder, "--timeout", "120"])
        for tors in (32, 24)
    ]
    larger, smaller = (command.wait(timeout=240) for command in commands)
    assert larger == 0 and smaller in (0, 2)  # If it came second, it would shrink the cluster.
    assert saved_fabric(rig)["tors"] == rig.healthy()["tors"] == 32


def test_a_cluster_with_devices_does_not_grow_over_http_either(rig, tmp_path):
    (rig.folder / "devices.toml").write_text("version = 1\n")
    reply = rig.post("/v1/fabric", write_fabric(tmp_path / "larger.toml", tors=24).read_text())
    assert reply.code == 400 and "only emulated ToRs" in reply.body["error"]


def test_a_growth_beyond_the_packet_budget_is_refused_until_that_is_raised(heliostat, rig, tmp_path):
    file = rig.folder / "cluster.toml"

    def set_budget(packets):
        file.write_text(re.sub(r"packet_budget = \d+", f"packet_budget = {packets}", file.read_text()))

    set_budget(300)
    larger = write_fabric(tmp_path / "larger.toml", tors=256)
    error = heliostat("fabric", "apply", larger, status=2).stderr
    assert saved_fabric(rig)["tors"] == rig.healthy()["tors"] == 16
    heliostat("fabric", "apply", write_fabric(tmp_path / "same.toml", policy="greedy"))
    set_budget(25_000)
    assert int(re.search(r"packet_budget in cluster.toml to (\d+) or more", error)[1]) < 25_000
    heliostat("fabric", "apply", larger)
    assert rig.healthy()["tors"] == 256
