"""`cluster grow` on several machines."""

import json
import os
import re
import shutil
import tomllib

import pytest
from growth_support import ask_for_everything, files_in, larger, what_was_asked
from live_support import SMALL_FABRIC, pids
from machines_support import Machines

pytestmark = pytest.mark.cores(4)


def list_more(machines, count):
    network = machines.hosts[0].rpartition(".")[0]
    more = [f"{network}.{100 + number}" for number in range(count)]
    (machines.root / "more").write_text("\n".join(more))
    return more


def places(machines):
    return {node["name"]: node for node in tomllib.loads((machines.folder / "cluster.toml").read_text())["nodes"]}


def restart_with_new_shares(machines, more):
    machines.hosts += more
    machines.copy_shares()
    machines.stop(rebooted=False)
    machines.start()
    machines.heliostat("cluster", "wait")


@pytest.fixture
def make(heliostat, binary, tmp_path):
    made = []

    def start(fabric=SMALL_FABRIC, *options):
        made.append(Machines(heliostat, binary, tmp_path, fabric=fabric, options=options))
        made[0].start()
        heliostat("cluster", "wait")
        return made[0]

    yield start
    for machines in made:
        machines.stop()


def test_spines_go_to_new_machines_and_all_that_was_asked_for_stays(heliostat, make, tmp_path):
    fabric = SMALL_FABRIC + "[packet]\ngbps = 100\n"
    machines = make(fabric, "--gateways", 2)
    ask_for_everything(heliostat, tmp_path)
    asked, before = what_was_asked(heliostat), places(machines)
    heliostat("backup", "earlier.backup")
    more = list_more(machines, 2)
    file = larger(tmp_path, fabric, tors=20, spines=4)
    assert "cluster grow" in heliostat("fabric", "apply", file, status=2).stderr

    grow = ("cluster", "grow", file, "--hosts", "more")
    assert "stop the whole cluster" in heliostat(*grow).stdout
    written = files_in(machines.folder)
    assert "stop the whole cluster" in heliostat(*grow).stdout and files_in(machines.folder) == written
    assert "has grown" in heliostat("fabric", "apply", "f.toml", status=2).stderr
    assert "has grown" in heliostat("fabric", "apply", file, "--cancel-growth", status=2).stderr
    assert "another number of ToRs" in heliostat("schedule", "resume", status=1).stderr
    after = places(machines)
    assert {after[name]["host"] for name in set(after) - set(before)} == set(more) and after | before == after
    assert not (machines.folder / "machines" / more[0] / "credentials" / "operator.pem").exists()

    restart_with_new_shares(machines, more)
    now = what_was_asked(heliostat)
    assert now.pop("history")[:-2] == asked.pop("history") and now == asked
    assert "nothing was changed" in heliostat(*grow).stdout
    heliostat("schedule", "pin", 9, 4, 19, "--token-file", "ana.token")
    heliostat("status", "--token-file", "gone.token", "--cluster", machines.share(more[0]), status=1)
    heliostat("restore", "earlier.backup", "--undo-later")
    assert what_was_asked(heliostat)["pins"] == asked["pins"]


def test_the_replicas_still_vouch_for_their_disks(heliostat, make, tmp_path):
    """Their notes in memory are named after the cluster's authority, so two of three can go on after a growth."""
    machines = make()
    heliostat("cluster", "grow", larger(tmp_path, spines=3))
    machines.copy_shares()
    machines.stop(rebooted=False)
    absent = next(host for host in (machines.host_of(f"controller:{number}") for number in range(3))
                  if host not in {machines.host_of(f"switch:{spine}") for spine in (6, 7)})
    machines.start(*(host for host in machines.hosts if host != absent))
    machines.serving()


def test_each_new_box_gets_its_own_machine(heliostat, make, tmp_path):
    fabric = SMALL_FABRIC.replace("tors = 16", "tors = 5")
    machines = make(fabric, "--control-only", "--tor-hosts", 5, "--gateways", 2)
    more = list_more(machines, 2)
    heliostat("cluster", "grow", larger(tmp_path, tors=7), "--hosts", "more")
    restart_with_new_shares(machines, more)
    assert [set(pids(machines.data(host))) for host in more] == [{"tor:5"}, {"tor:6"}]
    heliostat("schedule", "pin", 6, 5, 6)


def test_a_growth_can_be_called_off_until_the_restart(heliostat, make, tmp_path):
    machines = make()
    (machines.folder / "devices.toml.before").write_text("of an earlier growth")
    heliostat("cluster", "grow", larger(tmp_path, spines=4))
    for file in list(machines.folder.glob("*.before")):
        file.replace(file.with_suffix(""))
    heliostat("cluster", "split")
    heliostat("fabric", "apply", "f.toml", "--cancel-growth")
    heliostat("cluster", "grow", larger(tmp_path, spines=3))
    restart_with_new_shares(machines, [])
    assert len(json.loads(heliostat("schedule", "show", "--json").stdout)["spines"]) == 3


def test_a_repeat_takes_a_corrected_file_of_devices_but_no_other_machines(heliostat, make, tmp_path):
    machines = make()
    grow = ("cluster", "grow", larger(tmp_path, spines=3), "--devices-file", "devices")
    for port in (23998, 23999):
        text = f'version = 1\n[[device]]\nspine = 8\naddress = "{machines.hosts[0]}:{port}"\n'
        (tmp_path / "devices").write_text(text)
        heliostat(*grow)
        assert (machines.folder / "machines" / machines.host_of("switch:8") / "devices.toml").read_text() == text
    list_more(machines, 1)
    assert "has placed the new processes" in heliostat(*grow, "--hosts", "more", status=2).stderr


def test_boxes_whose_shares_name_only_their_peers_learn_how_many_there_are(heliostat, binary, tmp_path):
    """Only the machines of the replicas and switches run."""
    network = f"127.{200 + os.getpid() // 256 % 50}"
    boxes = [f"{network}.{number // 250 + 1}.{number % 250 + 1}" for number in range(1027)]
    fabric = SMALL_FABRIC.replace("tors = 16", "tors = 1025")
    machines = Machines(heliostat, binary, tmp_path, fabric=fabric,
                        options=("--control-only", "--tor-hosts", 1025, "--packet-budget", 0, "--gateways", 0))
    roster = machines.folder / "cluster.toml"
    roster.write_text(re.sub(r'("tor:(\d+)", host = )"[^"]*"', lambda found: f'{found[1]}"{boxes[int(found[2])]}"',
                             roster.read_text()))
    heliostat("cluster", "split")
    for host in machines.hosts:
        shutil.rmtree(machines.share(host))
    machines.copy_shares()
    machines.start()
    try:
        machines.serving()
        (tmp_path / "more").write_text("\n".join(boxes[1025:]))
        heliostat("cluster", "grow", larger(tmp_path, tors=1027), "--hosts", "more")
        machines.hosts += [boxes[0], boxes[-1]]
        machines.copy_shares()
        machines.stop(rebooted=False)
        machines.start()
        for box, name in [(boxes[0], "tor:0"), (boxes[-1], "tor:1026")]:
            share = tomllib.loads((machines.share(box) / "cluster.toml").read_text())
            assert share["tor_hosts"] == 1027
            assert [node["name"] for node in share["nodes"] if node["name"].startswith("tor:")] == [name]
        machines.serving()
        heliostat("schedule", "pin", 6, 0, 1026, "--timeout", 120)
    finally:
        machines.stop()


def test_bad_input_changes_nothing(heliostat, make, tmp_path):
    machines = make()
    before, history = files_in(machines.folder), what_was_asked(heliostat)["history"]

    def refusal(file, *options):
        return heliostat("cluster", "grow", file, *options, status=2).stderr

    list_more(machines, 3)
    assert "adds no process for" in refusal(larger(tmp_path, spines=3), "--hosts", "more")
    (tmp_path / "devices").write_text("version = 1\n[[device]]\nspine = 9\n")
    assert "devices:3" in refusal("larger.toml", "--devices-file", "devices")
    assert "only with a growth" in refusal("f.toml", "--devices-file", "devices")
    assert "no tors.toml" in refusal("larger.toml", "--tors-file", "devices")
    share = machines.share(machines.host_of("controller:0"))
    assert "this is the share of" in refusal("larger.toml", "--cluster", share)
    assert "tors from 16 to 12" in refusal(larger(tmp_path, tors=12, spines=3))
    assert "static.spines from 3 to 4" in refusal(larger(tmp_path, SMALL_FABRIC.replace("spines = 3", "spines = 4", 1)))
    assert "control.lease_ms" in refusal(larger(tmp_path, SMALL_FABRIC + "lease_ms = 2000\n", spines=3))
    assert files_in(machines.folder) == before and what_was_asked(heliostat)["history"] == history
