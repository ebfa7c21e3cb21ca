"""What `status` and `up` say is true of the cluster that runs, whatever the local files say."""

import re

import pytest
from conftest import ROOT


def edit(folder, key, value):
    file = folder / "fabric.toml"
    file.write_text(re.sub(f"^{key} = \\S+", f"{key} = {value}", file.read_text(), flags=re.MULTILINE))


@pytest.mark.parametrize("tors", [8, 32])
def test_up_says_why_the_replicas_cannot_start(heliostat, local, tors):
    heliostat("schedule", "pin", 6, 15, 14)
    heliostat("down")
    edit(local, "tors", tors)
    assert re.search(r"controller:\d.* for 16 ToRs", heliostat("up", status=1).stderr)
    edit(local, "tors", 16)
    heliostat("up")
    assert "1 pin," in heliostat("status").stdout


def test_status_shows_the_settings_that_run_and_each_replica_that_has_others(heliostat, rig):
    odd = f"controller:{(rig.healthy()['leader'] + 1) % 3}"
    edit(rig.folder, "policy", '"none"')
    status = rig.healthy()
    assert (status["policy"], status["unused_settings"]) == ("adaptive", {"planner.policy": "none"})

    rig.kill(odd)
    rig.start(odd)
    status = rig.status_when(lambda status: any(each["other_settings"] for each in status["replicas"]))
    assert sorted(each["policy"] for each in status["replicas"]) == ["adaptive", "adaptive", "none"]
    assert "planner.policy = " in heliostat("status", "--check", status=1).stdout
    checksums = {rig.metric(f"controller:{index}", "controller_settings_checksum") for index in range(3)}
    assert len(checksums) == 2 and None not in checksums


def test_without_a_leader_status_does_not_guess(heliostat, rig):
    heliostat("schedule", "pin", 6, 1, 2)
    rig.kill("controller:0", "controller:1", "controller:2")
    assert rig.json("status", status=1)["term"] is None
    assert re.search(r"Missing +every controller\nStale +unknown", heliostat("status", status=1).stdout)
    rig.start("controller:0")
    status = rig.status_when(lambda status: status["replicas"])
    assert [status[field] for field in ["epoch", "pins", "planning_paused", "policy"]] == [None] * 4
    assert not re.search(r"epoch \d|\d pin", heliostat("status").stdout)


def test_status_does_not_blame_the_replicas_for_an_edited_file(heliostat, rig):
    edit(rig.folder, "tors", 32)
    said = heliostat("status", status=1).stdout
    edit(rig.folder, "tors", 16)
    assert "another number of ToRs" in said and "start them" not in said.lower()


def test_the_manual_names_every_field_and_kind_of_trouble(rig):
    status = rig.healthy()
    kinds = re.findall(r'cluster_troubles{kind="(\w+)"', rig.curl("/metrics").body)
    named = set(re.findall(r"`(\w+)`", (ROOT / "docs" / "operating.md").read_text()))
    assert {*status, *status["replicas"][0], *status["switches"][0], *kinds} - named == set()


def test_a_pause_shows_in_the_metrics(heliostat, rig):
    for command, paused in [("pause", 1), ("resume", 0)]:
        heliostat("schedule", command)
        assert rig.metric(f"controller:{rig.healthy()['leader']}", "controller_planning_paused") == paused


def test_an_unpin_that_names_another_receiver_is_invalid(heliostat, rig):
    heliostat("schedule", "pin", 6, 1, 2)
    assert "`heliostat schedule unpin 6 1 2`" in heliostat("schedule", "unpin", 6, 1, 5, status=2).stderr
    assert rig.circuits("pins") == {(6, 1, 2)}
