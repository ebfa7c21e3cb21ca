"""What processes accept after disks are lost or damaged, and commands after the first credentials have gone."""

import json
import shutil
import subprocess
import time

import pytest
from live_support import wait_until
from test_access import REPLICAS, issue, token_path
from test_revocation import await_metrics, home_with


def test_a_static_switch_tells_a_new_log_of_a_revocation(rig, heliostat):
    as_ana = issue(rig, "ana")
    heliostat("backup", "saved")
    kept = rig.folder / "data" / "switch-0" / "keyring"
    before = wait_until(lambda: kept.exists() and b"ana" in kept.read_bytes() and kept.read_bytes())
    heliostat("credential", "revoke", "ana")
    wait_until(lambda: kept.read_bytes() != before)
    heliostat("down")
    for folder in (rig.folder / "data").iterdir():
        if folder != kept.parent:
            shutil.rmtree(folder)
    heliostat("up", status=1)
    heliostat("replica", "force-resume")
    rig.healthy()
    heliostat("restore", "saved")
    await_metrics(rig, "ana", 401, REPLICAS)
    heliostat("schedule", "pause", *as_ana, status=1)


def test_a_revocation_is_done_only_once_half_of_the_switches_have_stored_it(rig, heliostat):
    issue(rig, "ana")
    files = [rig.folder / "data" / f"switch-{spine}" / "keyring" for spine in (6, 7)]
    for kept in files:
        wait_until(lambda: kept.exists() and b"ana" in kept.read_bytes())
        kept.unlink()
        (kept / "in the way").mkdir(parents=True)
    revoke = ["credential", "revoke", "ana", "--request-id", 7]
    assert rig.json(*revoke, "--timeout", 2, status=1)["outcome"] == "committed"
    rig.status_when(lambda status: "switch:6, switch:7" in status["revocation_waits"])
    shutil.move(files[0], rig.folder.parent / "mended")
    heliostat(*revoke)


@pytest.mark.parametrize("name", ["controller:0", "tor:1"])
def test_a_damaged_keyring_lets_nobody_in_until_there_is_a_leader(rig, heliostat, name):
    issue(rig, "ana", "--kind", "viewer")
    heliostat("credential", "revoke", "viewer")
    await_metrics(rig, "viewer", 401, [name])
    kept = rig.folder / "data" / name.replace(":", "-") / "keyring"
    wait_until(kept.exists)
    rig.kill(*{name, *REPLICAS, *(each for each in rig.pids if each.startswith("collector"))})
    kept.write_bytes(kept.read_bytes()[:-1] + b"??")
    rig.start(name)
    assert wait_until(lambda: rig.curl("/metrics", node=name, holder="viewer").code) == 401
    for each in rig.nodes:
        if each != name and (each in REPLICAS or each.startswith("collector")):
            rig.start(each)
    await_metrics(rig, "ana", 200, [name])
    await_metrics(rig, "viewer", 401, [name])


def test_status_shows_a_replica_whose_keyring_is_damaged_when_it_has_the_only_log(rig, heliostat):
    issue(rig, "ana")
    data = rig.folder / "data"
    wait_until((data / "controller-0" / "keyring").exists)
    heliostat("down")
    for kept in data.glob("*/keyring"):
        kept.write_bytes(kept.read_bytes() + b"?")
    for lost in ["controller-1", "controller-2"]:
        shutil.rmtree(data / lost)
    heliostat("up", status=1)
    status = rig.json("status")
    assert not status["missing"] and "force-resume" in status["refusal"]
    heliostat("replica", "force-resume")
    await_metrics(rig, "ana", 200, rig.pids)


def test_prometheus_is_given_only_a_token_file_that_exists(rig, heliostat):
    issue(rig, "scraper", "--kind", "viewer")
    token_path(rig, "viewer").unlink()
    assert "--token-file" in heliostat("cluster", "prometheus", status=2).stderr
    heliostat("cluster", "prometheus", "--targets")
    printed = heliostat("cluster", "prometheus", "--token-file", "heliostat-cluster/credentials/scraper.token").stdout
    (job,) = json.loads(printed)["scrape_configs"]
    assert job["authorization"]["credentials_file"] == str(token_path(rig, "scraper"))


def test_a_named_viewer_can_gather(rig, heliostat):
    as_ana = issue(rig, "ana", "--kind", "viewer")
    await_metrics(rig, "ana", 200, rig.pids)
    at = str(time.time() + 8)
    replay = subprocess.Popen([rig.binary, "replay", "t.csv", "--at", at], cwd=rig.folder.parent)
    rig.started[replay.pid] = replay
    heliostat("cluster", "gather", "t.csv", "--out", "r", "--at", at, *home_with(rig), *as_ana)
