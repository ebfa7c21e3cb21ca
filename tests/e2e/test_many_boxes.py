"""A cluster with a box for each of over a thousand ToRs, of which only a few are switched on."""

import json
import os
import signal
import subprocess
import tomllib

import pytest
from live_support import pids, wait_until

BOXES = 1100
ON = (0, 1, 700, 1099)
FABRIC = f"tors = {BOXES}\n[demand_aware]\nspines = 2\n[consensus]\nreplicas = 3\n"


@pytest.fixture
def places(heliostat, tmp_path):
    """The share of each process, by name."""
    first = 10 + os.getpid() % 80
    (tmp_path / "hosts").write_text("\n".join(f"127.{first}.{n // 250}.{n % 250 + 1}" for n in range(BOXES + 20)))
    (tmp_path / "f.toml").write_text(FABRIC)
    heliostat("cluster", "init", "hosts", "--fabric", "f.toml", "--control-only", "--tor-hosts", BOXES,
              "--collectors", 3, "--gateways", 2, "--packet-budget", 0, "--first-port", 24800)
    folder = tmp_path / "heliostat-cluster"
    nodes = tomllib.loads((folder / "cluster.toml").read_text())["nodes"]
    return {node["name"]: folder / "machines" / node["host"] for node in nodes if not node.get("spare")}


def hosts_in(share):
    nodes = tomllib.loads((share / "cluster.toml").read_text())["nodes"]
    return [node["name"] for node in nodes if node["name"].startswith("tor:")]


def test_a_boxs_share_lists_no_other_box_and_says_so_when_that_matters(heliostat, places):
    assert hosts_in(places["tor:700"]) == ["tor:700"]
    assert len(hosts_in(places["controller:0"])) == BOXES
    for command in (["cluster", "wait"], ["cluster", "split"], ["cluster", "prometheus"]):
        refused = heliostat(*command, "--cluster", places["tor:700"], status=2)
        assert "lists only its own ToR hosts" in refused.stderr

    file = places["tor:700"] / "cluster.toml"
    file.write_text(file.read_text().replace('"tor:700"', f'"tor:{BOXES}"'))
    assert "beyond tor_hosts" in heliostat("status", "--cluster", places["tor:700"], status=2).stderr


def test_boxes_have_one_copy_of_a_list_that_grows_with_them(heliostat, places, tmp_path):
    devices = tmp_path / "heliostat-cluster" / "devices.toml"
    boxes = [share for share in set(places.values()) if len(hosts_in(share)) == 1]
    assert len(boxes) > 1000
    for port in (9339, 9340):
        devices.write_text(f'version = 1\n[[device]]\nspine = 48\naddress = "127.0.0.1:{port}"\n'
                           '[[device]]\nspine = 49\naddress = "127.0.0.1:9341"\n')
        heliostat("cluster", "split")
        assert {(share / "devices.toml").read_text() for share in places.values()} == {devices.read_text()}
        assert len({(share / "devices.toml").stat().st_ino for share in boxes} - {devices.stat().st_ino}) == 1
    devices.unlink()
    heliostat("cluster", "split")
    assert not [share for share in places.values() if list(share.glob("devices.toml*"))]


def test_status_and_explain_hear_of_boxes_whose_addresses_they_lack(binary, places, tmp_path):
    def read_from(name, *words):
        done = subprocess.run([binary, *words, "--json", "--cluster", places[name]], capture_output=True)
        return json.loads(done.stdout or "{}")

    def unheard_tors(src, dst):
        return (read_from("tor:700", "explain", str(src), str(dst)).get("drops") or {}).get("unheard_tors")

    def missing_seen_from(name):
        status = read_from(name, "status")
        return {each.split()[0] for each in status.get("missing", [])} if status.get("leader") is not None else None

    running = [name for name in places if not name.startswith("tor:")] + [f"tor:{number}" for number in ON]
    with (tmp_path / "log").open("a") as log:
        supervisors = [
            subprocess.Popen([binary, "cluster", "serve", "--cluster", share, "--data", share / "var"], stderr=log)
            for share in {places[name] for name in running}
        ]
    try:
        subprocess.run([binary, "cluster", "wait", "--new", "--timeout-s", "1"], cwd=tmp_path, capture_output=True)
        for name in ("tor:700", "controller:0"):
            wait_until(lambda: missing_seen_from(name) == set(places) - set(running))
        wait_until(lambda: unheard_tors(700, 1099) == 0)
        wait_until(lambda: unheard_tors(1, 2) == 1)

        # This box runs, but only a client reaches it. Over a thousand that are off come before it.
        os.kill(pids(places["tor:1099"] / "var")["tor:1099"], signal.SIGRTMIN + 1)
        wait_until(lambda: any("tor:1099" in each for each in read_from("controller:0", "status").get("cut_off", [])))
        off = {places[name].name for name in places} - {places[name].name for name in running}
        wait_until(lambda: set(read_from("controller:0", "status").get("missing_machines", [])) == off)
    finally:
        for supervisor in supervisors:
            supervisor.terminate()
        for supervisor in supervisors:
            supervisor.wait(60)
