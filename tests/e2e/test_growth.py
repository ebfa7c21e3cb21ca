"""Adding demand-aware spines, racks and fibres to a cluster on one machine."""

import os
import socket
import subprocess
import sys

import pytest
from conftest import ROOT
from gnmi_support import CIRCUITS, Device, light
from growth_support import ask_for_everything, files_in, larger, what_was_asked
from live_support import SMALL_FABRIC, kept_promises, pids, wait_until, write_inputs

PACKETS = "[packet]\ngbps = 100\n"
CLASS = '[[class]]\nname = "store"\ntors = [[12, 15]]\ndemand_aware_spines = [[6, 6]]\ncircuit_gbps = 200\n'


def cabled(keys):
    return SMALL_FABRIC.replace("spines = 2", f"spines = 2\n{keys}")


@pytest.mark.parametrize("fabric", [SMALL_FABRIC + PACKETS + CLASS, cabled("duplex = true\nports = 8")],
                         ids=["packets and classes", "duplex on two stages"])
def test_spines_are_added_and_all_that_was_asked_for_stays(heliostat, start, tmp_path, fabric):
    rig = start(fabric)
    ask_for_everything(heliostat, tmp_path)
    asked, lit = what_was_asked(heliostat), rig.circuits("lit")
    heliostat("backup", "earlier.backup")

    assert "5 demand-aware spines" in heliostat("fabric", "apply", larger(tmp_path, fabric, spines=5)).stdout
    rig.healthy()
    now = what_was_asked(heliostat)
    assert "demand-aware spines: 5" in heliostat("history").stdout
    assert now.pop("history")[:-1] == asked.pop("history") and now == asked
    wait_until(lambda: rig.circuits("lit") >= lit)
    heliostat("schedule", "pin", 10, 4, 5, "--token-file", "ana.token")
    ping = [rig.binary, "ping", "4", "5", "--via", "direct", "--cluster", rig.folder]
    wait_until(lambda: subprocess.run(ping).returncode == 0)
    heliostat("status", "--token-file", "gone.token", status=1)

    heliostat("down")
    heliostat("up")
    heliostat("restore", "earlier.backup", "--undo-later")
    assert what_was_asked(heliostat)["pins"] == asked["pins"]


def test_a_grown_cluster_grows_again_and_can_be_cloned(heliostat, rig, tmp_path):
    heliostat("fabric", "apply", larger(tmp_path, spines=3))
    heliostat("schedule", "pin", 8, 0, 1)
    heliostat("cluster", "grow", larger(tmp_path, tors=20, spines=4))
    heliostat("schedule", "pin", 9, 0, 19)
    assert "nothing was changed" in heliostat("cluster", "grow", "larger.toml").stdout
    heliostat("down")
    heliostat("cluster", "clone", "clone", "--replicas", 3)
    heliostat("up", "--cluster", "clone")
    try:
        assert what_was_asked(heliostat, "--cluster", "clone")["pins"] == {(8, 0, 1), (9, 0, 19)}
    finally:
        heliostat("down", "--cluster", "clone")


def test_neither_a_cancel_nor_a_stopped_cluster_grows(heliostat, rig, tmp_path):
    before = files_in(rig.folder)
    file = larger(tmp_path, tors=20)
    assert "is a growth" in heliostat("fabric", "apply", file, "--cancel-growth", status=2).stderr
    assert rig.post("/v1/fabric?cancel_growth=true", file.read_text()).code == 400
    heliostat("down")
    assert "no controller replica" in heliostat("fabric", "apply", larger(tmp_path, spines=3), status=1).stderr
    assert files_in(rig.folder) == before


def test_a_growth_does_not_wait_for_a_drained_switch_that_is_revoked(heliostat, rig, tmp_path):
    heliostat("drain", "--spine", 7)
    heliostat("credential", "revoke", "switch:7")
    heliostat("fabric", "apply", larger(tmp_path, tors=20))
    heliostat("schedule", "pin", 6, 0, 19)


def test_a_fabric_with_no_demand_aware_spine_gains_its_first(heliostat, start, tmp_path):
    start(SMALL_FABRIC.replace("spines = 2", "spines = 0"))
    heliostat("fabric", "apply", larger(tmp_path, tors=20))
    heliostat("schedule", "pin", 7, 0, 19)


def test_fibres_and_racks_are_added_to_a_cabling_that_keeps_its_own(heliostat, start, tmp_path):
    rig = start(cabled('ports = 8\ncabling = "pods"'))
    heliostat("schedule", "pin", 6, 0, 1)
    heliostat("schedule", "pin", 6, 2, 9, status=2)
    before = files_in(rig.folder)
    moved = larger(tmp_path, cabled('ports = 8\ncabling = "pods"'), tors=17)
    assert "must keep every fibre" in heliostat("fabric", "apply", moved, status=2).stderr
    assert files_in(rig.folder) == before

    fibres = heliostat("fabric", "cabling", "f.toml").stdout + "6,device:0,9,device:1,9\n"
    (tmp_path / "floor.csv").write_text(fibres)
    own = cabled('ports = 10\ncabling = "floor.csv"')
    heliostat("fabric", "apply", larger(tmp_path, own))
    heliostat("schedule", "pin", 6, 2, 9)

    (tmp_path / "floor.csv").write_text(fibres + "".join(
        f"{spine},tor:16,,device:{device},10\n{spine},device:{device},10,tor:16,\n"
        for spine, device in [(6, 0), (7, 2)]))
    heliostat("fabric", "apply", larger(tmp_path, own, tors=17))
    heliostat("schedule", "pin", 7, 16, 3)
    wait_until(lambda: rig.circuits("lit") >= {(6, 0, 1), (6, 2, 9), (7, 16, 3)})


def test_a_device_keeps_its_circuits(heliostat, binary, start, tmp_path):
    rig = start(SMALL_FABRIC)
    device = Device(binary, tmp_path)
    device.command[-1] = larger(tmp_path, tors=20, spines=3)
    device.start()
    try:
        (rig.folder / "devices.toml").write_text(
            f'version = 1\n[[device]]\nspine = 6\naddress = "{device.address}"\ntimeout_ms = 2000\n')
        heliostat("cluster", "restart", "switch:6")
        light(rig)
        listed = (rig.folder / "devices.toml").read_text()
        swapped = "".join(f'[[cabling]]\ntor = {tor}\na = "{20 - tor}A"\nb = "{20 - tor}B"\n' for tor in range(20))
        for text, cause in [(listed.replace("spine = 6", "spine = 8"), "is missing"),
                            (listed.replace("127.0.0.1", "localhost"), "has another address"),
                            (listed + swapped, "another name for its port 1A")]:
            (tmp_path / "devices").write_text(text)
            assert cause in heliostat("fabric", "apply", "larger.toml", "--devices-file", "devices", status=2).stderr
        (tmp_path / "devices").write_text(listed)
        heliostat("fabric", "apply", "larger.toml", "--devices-file", "devices")
        wait_until(lambda: rig.circuits("lit") == CIRCUITS)
        heliostat("schedule", "pin", 6, 19, 18)
    finally:
        device.kill()


def test_a_real_rack_comes_with_its_own_agent(heliostat, start, tmp_path):
    def tors(count):
        return "version = 1\n" + "".join(f'[[tor]]\nid = {tor}\nsocket = "{tor}.sock"\n' for tor in range(count))

    rig = start(SMALL_FABRIC.replace("tors = 16", "tors = 4"), "--tor-hosts", 4)
    (rig.folder / "tors.toml").write_text(tors(4))
    heliostat("cluster", "restart", "tor")
    heliostat("cluster", "restart", "controller")
    before = files_in(rig.folder)
    assert "ToR 4 is not listed" in heliostat("fabric", "apply", larger(tmp_path, tors=6), status=2).stderr
    assert files_in(rig.folder) == before

    (tmp_path / "more.toml").write_text(tors(6).replace("2.sock", "two.sock"))
    assert "ToR 2 has other" in heliostat("fabric", "apply", "larger.toml", "--tors-file", "more.toml", status=2).stderr
    (tmp_path / "more.toml").write_text(tors(6))
    heliostat("fabric", "apply", "larger.toml", "--tors-file", "more.toml")
    assert {"tor:4", "tor:5"} <= set(pids(rig.folder))
    subprocess.run(["protoc", "-I", ROOT / "api", f"--python_out={tmp_path}", "tor.proto"], check=True)
    command = [sys.executable, "-B", ROOT / "examples/tor_agent.py", "heliostat-cluster/5.sock", "--to", "1"]
    with subprocess.Popen(command, cwd=tmp_path, env={**os.environ, "PYTHONPATH": str(tmp_path)}) as agent:
        try:
            wait_until(lambda: any(circuit[1:] == (5, 1) for circuit in rig.circuits("lit")))
        finally:
            agent.kill()


# Each fault kills the command as it first makes this system call on this file.
STEPS = {
    "before the keys": ("openat", "credentials/switch-8.pem"),
    "between the keys": ("openat", "credentials/switch-9.pem"),
    "before the commit": ("rename,renameat,renameat2", ".growth.unfinished"),
    "after the commit": ("openat", ".growth/fabric.toml"),
    "between the files": ("openat", ".growth/cluster.toml"),
    "before the restart": ("kill", None),
    "after the restart": ("rmdir", ".growth"),
}


def interrupt(rig, file, step):
    calls, name = STEPS[step]
    nth = 2 if step == "after the restart" else 1
    done = subprocess.run(
        ["strace", "-o", os.devnull, *(["-P", rig.folder / name] if name else []), "-e", f"trace={calls}", "-e",
         f"inject={calls}:signal=KILL:when={nth}", rig.binary, "fabric", "apply", file, "--cluster", rig.folder])
    assert done.returncode == -9


@pytest.mark.parametrize("step", STEPS)
def test_a_growth_that_is_killed_can_be_repeated(heliostat, rig, tmp_path, step):
    heliostat("schedule", "pin", 6, 0, 1)
    interrupt(rig, larger(tmp_path, tors=20, spines=4), step)
    heliostat("fabric", "apply", "larger.toml")
    assert rig.healthy()["tors"] == 20
    heliostat("schedule", "pin", 9, 0, 19)
    assert what_was_asked(heliostat)["pins"] == {(6, 0, 1), (9, 0, 19)}


def test_a_cluster_starts_from_a_folder_whose_growth_was_cut_short(heliostat, rig, tmp_path):
    heliostat("schedule", "pin", 6, 0, 1)
    interrupt(rig, larger(tmp_path, spines=4), "between the files")
    assert "repeat its command" in heliostat("status", status=1).stderr
    heliostat("down")
    heliostat("up")
    heliostat("schedule", "pin", 9, 0, 1)
    assert what_was_asked(heliostat)["pins"] == {(6, 0, 1), (9, 0, 1)}


def test_a_growth_waits_for_a_process_that_is_down(heliostat, rig, tmp_path):
    rig.kill("collector:0")
    before = files_in(rig.folder)
    assert "collector:0" in heliostat("fabric", "apply", larger(tmp_path, spines=3), status=1).stderr
    assert files_in(rig.folder) == before
    heliostat("down")
    heliostat("up")
    heliostat("fabric", "apply", "larger.toml")
    heliostat("schedule", "pin", 8, 0, 1)


def test_the_wait_for_the_restart_ends_with_the_timeout(heliostat, start, tmp_path):
    start(SMALL_FABRIC)
    with socket.socket() as no_device:
        no_device.bind(("127.0.0.1", 0))
        port = no_device.getsockname()[1]
        (tmp_path / "devices").write_text(f'version = 1\n[[device]]\nspine = 8\naddress = "127.0.0.1:{port}"\n')
        grow = ["fabric", "apply", larger(tmp_path, spines=3), "--devices-file", "devices", "--timeout", 15]
        said = heliostat(*grow, status=1).stderr
    assert "not ready after 15 s" in said and "switch:8" in said


def test_a_growth_under_traffic_keeps_all_and_carries_traffic_afterwards(heliostat, start, tmp_path):
    rig = start(SMALL_FABRIC)
    heliostat("schedule", "pin", 6, 0, 1)
    rows = "".join(f"0,{src},{src + 1},{600 * 10**10},600000000\n" for src in range(0, 16, 2))
    (tmp_path / "long.csv").write_text("start_us,src,dst,bytes,duration_us\n" + rows)
    with subprocess.Popen([rig.binary, "replay", "long.csv"], cwd=tmp_path) as replay:
        try:
            wait_until(lambda: len(rig.circuits("lit")) >= 8)
            heliostat("fabric", "apply", larger(tmp_path, tors=20, spines=3))
        finally:
            replay.kill()
    rig.healthy()
    assert rig.circuits("pins") == {(6, 0, 1)}
    write_inputs(tmp_path, 1)
    heliostat("replay", "t.csv", "--out", "r")
    kept_promises(tmp_path / "r")
