"""Each machine's share of the keys, and what each credential allows."""

import json
import os
import shutil
import stat
import subprocess
import tomllib

import pytest
from live_support import kept_promises, write_inputs

NAMES = [f"127.{200 + os.getpid() // 256 % 50}.{os.getpid() % 256}.{number}" for number in range(1, 13)]


@pytest.fixture
def folder(heliostat, tmp_path):
    """Enough machines that some have no controller."""
    (tmp_path / "hosts").write_text("\n".join(NAMES))
    write_inputs(tmp_path, 1)
    heliostat("cluster", "init", "hosts", "--fabric", "f.toml")
    return tmp_path / "heliostat-cluster"


def nodes_of(folder):
    return tomllib.loads((folder / "cluster.toml").read_text())["nodes"]


def keys_in(share):
    return {file.name for file in (share / "credentials").iterdir()}


def keep_only(folder, copy, *keys):
    shutil.copytree(folder, copy, ignore=shutil.ignore_patterns("*.pem", "*.token", "data", "machines"))
    for key in ["ca.pem", *keys]:
        shutil.copy(folder / "credentials" / key, copy / "credentials")
    return copy


def test_a_share_has_only_what_its_machine_needs(folder):
    extras = {"controller": {"operator.pem", "operator.token", "scheduler.pem", "scheduler.token"},
              "tor": {"feeder.pem"}}
    expected = {}
    for node in nodes_of(folder):
        role, index = node["name"].split(":")
        keys = expected.setdefault(node["host"], {"ca.pem", "viewer.pem", "viewer.token"})
        keys |= {f"{role}-{index}.pem", *extras.get(role, ())}
    assert {share.name: keys_in(share) for share in (folder / "machines").iterdir()} == expected
    assert any("feeder.pem" in keys and "operator.pem" not in keys for keys in expected.values())
    for key in folder.glob("machines/*/credentials/*"):
        assert key.name == "ca.pem" or stat.S_IMODE(key.stat().st_mode) == 0o600


def test_a_cluster_runs_from_its_shares_alone(heliostat, binary, folder, tmp_path):
    shares = (folder / "machines").rename(tmp_path / "machines")
    shutil.rmtree(folder)
    host = next(key.parents[1] for key in shares.glob("*/*/feeder.pem") if not key.with_name("operator.pem").exists())
    supervisors = [subprocess.Popen([binary, "cluster", "serve", "--cluster", share]) for share in shares.iterdir()]
    try:
        heliostat("cluster", "wait", "--cluster", host)
        heliostat("replay", "t.csv", "--out", "r", "--cluster", host)
        assert kept_promises(tmp_path / "r")["bytes"]["accepted"] == write_inputs(tmp_path, 1)
        for reading in ["schedule show", "explain 0 1"]:
            heliostat(*reading.split(), "--cluster", host)
        assert "operator.pem" in heliostat("schedule", "pause", "--cluster", host, status=2).stderr
        assert json.loads(heliostat("status", "--json", "--cluster", host).stdout)["planning_paused"] is False
    finally:
        for supervisor in supervisors:
            supervisor.terminate()
    assert {supervisor.wait(60) for supervisor in supervisors} == {0}


def test_the_wrong_share_is_named(heliostat, folder, monkeypatch):
    first, second = sorted((folder / "machines").iterdir())[:2]
    for command in [["cluster", "serve", "--host", second.name], ["up"], ["cluster", "split"]]:
        assert f"the share of {first.name}" in heliostat(*command, "--cluster", first, status=2).stderr
    monkeypatch.setenv("HELIOSTAT_HOST", second.name)
    assert f"machines/{second.name}" in heliostat("cluster", "serve", "--cluster", first, status=2).stderr


def test_split_follows_an_edit_and_keeps_other_files(heliostat, folder):
    moved = next(node for node in nodes_of(folder) if node["name"] == "tor:0")
    old = folder / "machines" / moved["host"]
    (old / "credentials" / "notes").write_text("mine")
    file = folder / "cluster.toml"
    text = file.read_text().replace(f'"tor:0", host = "{moved["host"]}"', '"tor:0", host = "new"')
    file.write_text(text)
    heliostat("cluster", "split")
    assert "tor-0.pem" in keys_in(folder / "machines" / "new")
    assert keys_in(old) & {"tor-0.pem", "feeder.pem", "notes"} == {"notes"}
    assert (old / "cluster.toml").read_text() == text
    file.write_text(text.replace('"new"', '".."'))
    assert "not a host name" in heliostat("cluster", "split", status=2).stderr


def test_a_clone_has_shares_if_the_original_had(heliostat, local, tmp_path):
    heliostat("down")
    heliostat("cluster", "split")
    heliostat("cluster", "clone", "larger", "--replicas", 5)
    (share,) = (tmp_path / "larger" / "machines").iterdir()
    assert keys_in(share) == keys_in(tmp_path / "larger")


def test_the_feeders_key_feeds_and_does_nothing_else(heliostat, local, tmp_path):
    feeder = keep_only(local, tmp_path / "feeder", "feeder.pem")
    fed = heliostat("replay", "t.csv", "--json", "--cluster", feeder)
    assert json.loads(fed.stdout) == {"accepted": write_inputs(tmp_path, 1), "refused": 0}
    for command in ["status", "schedule pause", "cluster restart tor", "ping 0 1", "replay t.csv --out r"]:
        assert "needs permission" in heliostat(*command.split(), "--cluster", feeder, status=2).stderr
    (feeder / "credentials" / "feeder.pem").rename(feeder / "credentials" / "operator.pem")
    assert "a feeder's certificate" in heliostat("schedule", "pause", "--cluster", feeder, status=2).stderr


def test_a_folder_with_only_the_keys_of_0_3_0_works_as_it_did(heliostat, local, tmp_path):
    heliostat("down")
    for key in ["viewer.pem", "feeder.pem"]:
        (local / "credentials" / key).unlink()
    heliostat("up")
    heliostat("replay", "t.csv", "--out", "r")
    kept_promises(tmp_path / "r")
    for command in ["status", "schedule pause", "cluster wait", "cluster split"]:
        heliostat(*command.split())
