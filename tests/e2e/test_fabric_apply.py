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


def test_a_repeat_does_not_put_back_keys_that_a_restart_has_changed(heliostat, rig, tmp_path):
    first = ("fabric", "apply", write_fabric(tmp_path / "first.toml", policy="greedy"), "--request-id", 1)
    larger = write_fabric(tmp_path / "larger.toml", tors=24, policy="greedy")
    heliostat(*first)
    assert rig.post("/v1/fabric?request_id=2", larger.read_text()).code == 200
    heliostat("down")
    rig.edit_fabric(link_gbps=400)
    heliostat("up")
    for repeat in [first, ("fabric", "apply", larger, "--request-id", 2)]:
        assert rig.json(*repeat, status=1)["outcome"] == "replaced"
    assert saved_fabric(rig)["link_gbps"] == 400


def test_absent_tors_change_only_as_the_drains_have(heliostat, start, tmp_path):
    rig = start("absent_tors = [[12, 15]]" + SMALL_FABRIC)

    def apply(ranges, status):
        (tmp_path / "next.toml").write_text(f"absent_tors = {ranges}" + SMALL_FABRIC)
        return heliostat("fabric", "apply", "next.toml", status=status).stderr

    assert "absent_tors now has ToR 11" in apply([[11, 15]], 2)
    assert "absent_tors no longer has ToR 12" in apply([[14, 15]], 2)
    assert saved_fabric(rig)["absent_tors"] == [[12, 15]]
    heliostat("undrain", "--tor", 12, "--last-tor", 13)
    apply([[14, 15]], 0)
    assert saved_fabric(rig)["absent_tors"] == [[14, 15]]


def test_no_edit_is_advised_for_a_key_that_needs_other_processes(heliostat, rig, tmp_path):
    for text in [SMALL_FABRIC + "[packet]\ngbps = 400\n", SMALL_FABRIC.replace("spines = 3", "spines = 4")]:
        (tmp_path / "next.toml").write_text(text)
        error = heliostat("fabric", "apply", "next.toml", status=2).stderr
        assert "make a new cluster" in error and "edit fabric.toml" not in error


def test_a_growth_does_not_wait_for_a_switch_that_is_drained_and_off(heliostat, rig, tmp_path):
    heliostat("drain", "--spine", 7)
    rig.kill("switch:7")
    rig.healthy()
    heliostat("fabric", "apply", write_fabric(tmp_path / "larger.toml", tors=24))
    assert rig.healthy()["tors"] == 24


def test_the_file_that_init_was_given_can_be_applied(heliostat, machines, tmp_path):
    """`init` raises the timings that this file leaves out."""
    machines.start()
    heliostat("cluster", "wait")
    before = (machines.folder / "fabric.toml").read_text()
    heliostat("fabric", "apply", "f.toml")
    assert (machines.folder / "fabric.toml").read_text() == before
    (tmp_path / "f.toml").write_text(SMALL_FABRIC + "stuck_after_ms = 20\n")
    assert "stuck_after_ms" in heliostat("fabric", "apply", "f.toml", status=2).stderr
