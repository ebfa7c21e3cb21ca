"""Upgrades between this program and heliostat-next, whose every message, entry and backup differs once finalized."""

import contextlib
import itertools
import json
import os
import shutil
import signal
import subprocess
import threading
import tomllib

import pytest
from growth_support import larger
from live_support import SMALL_FABRIC, alive, pids, wait_until
from machines_support import Machines
from operator_support import Rig
from test_first_start import READY_PORT, ask

pytestmark = pytest.mark.cores(4)

LONG_FLOWS = "start_us,src,dst,bytes,duration_us\n" + "".join(
    f"0,{src},{(src + 5) % 16},{20 * 10**9 * 600},600000000\n" for src in range(16))


def version_of(program):
    words = subprocess.run([program, "cluster", "version"], capture_output=True, text=True, check=True).stdout.split()
    return words[1], int(words[3])


def install(program, link):
    link.parent.mkdir(parents=True, exist_ok=True)
    link.with_suffix(".new").symlink_to(program)
    link.with_suffix(".new").replace(link)


@pytest.fixture(scope="module")
def later(binary):
    program = binary.with_name("heliostat-next")
    assert program.exists(), "run scripts/build --next-version"
    return program


class Upgraded(Machines):
    """Each machine has its own installed program."""

    def program(self, host):
        return self.root / host / "bin" / "heliostat"

    def install(self, program, *hosts):
        for host in hosts or self.hosts:
            install(program, self.program(host))

    def command(self, program, *args, status=0):
        done = subprocess.run([program, *map(str, args)], cwd=self.root, capture_output=True, text=True, timeout=600)
        assert status is None or done.returncode == status, done.stdout + done.stderr
        return done

    def status(self, program, holds=lambda status: status["healthy"]):
        def look():
            status = json.loads(self.command(program, "status", "--json", status=None).stdout)
            return status if holds(status) else None

        return wait_until(look)

    def pids(self):
        return {name: pid for host in self.running for name, pid in pids(self.data(host)).items()}

    def supervisors_run(self, program):
        return all(os.path.samefile(f"/proc/{each.pid}/exe", program) for each in self.running.values())


@pytest.fixture
def cluster(heliostat, binary, tmp_path):
    """With gateways, and with snapshots so often that replicas catch up from each other's."""
    fabric = SMALL_FABRIC.replace("[consensus]", "[consensus]\nsnapshot_every_kib = 4")
    made = Upgraded(heliostat, binary, tmp_path, fabric=fabric, options=("--gateways", 2))
    made.install(binary)
    made.start(options=["--ready-port", str(READY_PORT)])
    try:
        heliostat("cluster", "wait")
        yield made
    finally:
        made.stop()


@contextlib.contextmanager
def requests_by(cluster, *programs):
    """Issues credentials without pause, and in the end checks that each was done at the first try, and is kept."""
    stop, outcomes = threading.Event(), {}

    def keep_asking():
        for number, program in enumerate(itertools.islice(itertools.cycle(programs), 240)):
            name = f"c{number}"
            outcomes[name] = cluster.command(program, "credential", "issue", name, "--kind", "viewer", "--out",
                                             f"{name}.token", "--timeout", 120, status=None)
            if stop.wait(0.3):
                return

    asker = threading.Thread(target=keep_asking)
    asker.start()
    try:
        yield
    finally:
        stop.set()
        asker.join()
    assert len(outcomes) > 2 and not [done.stderr for done in outcomes.values() if done.returncode != 0]
    assert set(outcomes) <= set(cluster.command(programs[-1], "credential", "list").stdout.split())


@contextlib.contextmanager
def traffic_from(cluster, program):
    (cluster.root / "flows.csv").write_text(LONG_FLOWS)
    with subprocess.Popen([program, "replay", "flows.csv"], cwd=cluster.root) as replay:
        try:
            wait_until(lambda: any(spine["lit"] for spine in json.loads(
                cluster.command(program, "schedule", "show", "--json").stdout)["spines"]))
            yield
            assert replay.poll() is None
        finally:
            replay.kill()


def dropped_bytes(cluster):
    total = 0
    token = (cluster.folder / "credentials" / "viewer.token").read_text().strip()
    for node in tomllib.loads((cluster.folder / "cluster.toml").read_text())["nodes"]:
        if node["name"].startswith(("tor:", "switch:")):
            text = subprocess.run(
                ["curl", "-q", "-sf", "--noproxy", "*", "-H", "@-",
                 f"http://{node['host']}:{node['http_port']}/metrics"],
                input=f"Authorization: Bearer {token}", capture_output=True, text=True, check=True).stdout
            lines = [line for line in text.splitlines() if line.startswith("heliostat_dropped_bytes_total")]
            values = [float(line.split()[-1]) for line in lines]
            assert values, text
            total += sum(values)
    return total


def releases(status):
    return [each["release"] for each in status["releases"]]


def test_an_upgrade_rolls_under_traffic_and_so_does_going_back(cluster, binary, later):
    (old, version), (new, _) = version_of(binary), version_of(later)
    (cluster.root / "pairs.csv").write_text("src,dst,gbps\n0,5,50\n")
    cluster.command(binary, "reservation", "make", "job", "pairs.csv", "--ttl", 3600)
    cluster.command(binary, "drain", "--spine", 7, "--tor", 9)
    with traffic_from(cluster, binary), requests_by(cluster, later, binary):
        cluster.install(later)
        # An emulated ToR loses its own traffic when it restarts, so those come last.
        cluster.command(later, "cluster", "restart", "controller", "collector", "gateway", "switch")
        mixed = cluster.status(binary, lambda status: not status["missing"])
        assert releases(mixed) == [old, new] and mixed["cluster_version"] == version
        assert all(name.startswith("tor:") for name in mixed["releases"][0]["nodes"])
        assert any("Releases are mixed" in note for note in mixed["notes"])
        assert dropped_bytes(cluster) == 0
        assert f"tor:0 runs {old}" in cluster.command(later, "cluster", "finalize", status=1).stderr

        cluster.command(later, "cluster", "restart", "tor")
        upgraded = cluster.status(later, lambda status: not status["missing"])
        assert releases(upgraded) == [new] and upgraded["cluster_version"] == version
        assert any("cluster finalize" in note for note in upgraded["notes"])
        wait_until(lambda: cluster.supervisors_run(later))
        assert "Use the later one" in cluster.command(binary, "cluster", "finalize", status=1).stderr
        cluster.command(later, "backup", "by-the-later.backup")

        cluster.install(binary)
        cluster.command(binary, "cluster", "restart")
        back = cluster.status(binary, lambda status: not status["missing"])
        assert releases(back) == [old] and back["dark_link_packets"] == 0
        assert [each["tor"] for each in back["drains"]] == [9]
        cluster.status(binary, lambda status: [job["dark"] for job in status["reservations"] or []] == [0])
        wait_until(lambda: cluster.supervisors_run(binary))
    cluster.command(binary, "restore", "by-the-later.backup", "--undo-later")
    assert "already" in cluster.command(binary, "cluster", "finalize").stdout


def test_no_request_is_lost_to_faults_in_the_middle_of_an_upgrade(cluster, binary, later):
    version = version_of(later)[1]
    with traffic_from(cluster, later), requests_by(cluster, binary, later):
        # Each replica in turn crashes into the later release, so leaders of both meet followers of both.
        for replica in range(3):
            host = cluster.host_of(f"controller:{replica}")
            cluster.install(later, host)
            for victim in (replica, cluster.serving()["leader"]):
                pid = cluster.pids()[f"controller:{victim}"]
                os.kill(pid, signal.SIGKILL)
                wait_until(lambda: not alive(pid))
                cluster.heliostat("cluster", "wait")
            # One of each release must take a snapshot from the other, at some turn.
            emptied = cluster.host_of(f"controller:{(replica + 1) % 3}")
            cluster.stop(emptied)
            shutil.rmtree(cluster.data(emptied))
            cluster.start(emptied)
            cluster.heliostat("cluster", "wait")

        cluster.install(later)
        with subprocess.Popen([later, "cluster", "restart"], cwd=cluster.root, stdout=subprocess.PIPE) as restart:
            restart.stdout.readline()
            restart.kill()
        cluster.command(later, "cluster", "restart")

    frozen = cluster.pids()["collector:0"]
    os.kill(frozen, signal.SIGSTOP)
    refusal = cluster.command(later, "cluster", "finalize", status=1).stderr
    assert "collector:0 does not answer" in refusal and "Start or reconnect" in refusal and "Install" not in refusal
    growth = cluster.command(later, "cluster", "grow", larger(cluster.root, spines=3), status=2)
    assert "cluster finalize" in growth.stderr
    os.kill(frozen, signal.SIGCONT)
    before = cluster.command(later, "credential", "list").stdout
    cluster.command(later, "cluster", "wait")
    cluster.command(later, "cluster", "finalize")
    cluster.stop()
    cluster.start()
    cluster.command(later, "cluster", "wait")
    assert cluster.status(later)["cluster_version"] == version
    assert cluster.command(later, "credential", "list").stdout == before


def test_a_finalized_cluster_works_and_shuts_the_earlier_release_out(cluster, binary, later):
    new, version = version_of(later)
    cluster.command(binary, "schedule", "pin", 6, 0, 1)
    cluster.command(binary, "backup", "before.backup")
    cluster.install(later)
    cluster.command(later, "cluster", "restart")
    with traffic_from(cluster, later), requests_by(cluster, later):
        assert f"now at version {version}" in cluster.command(later, "cluster", "finalize").stdout
        kept = [cluster.data(host) / "data" / name.replace(":", "-") / "cluster-version"
                for host in cluster.hosts for name in pids(cluster.data(host))]
        wait_until(lambda: all(file.exists() for file in kept))
        cluster.command(later, "cluster", "restart", "controller", "gateway")
        cluster.command(later, "ping", 1, 14, "--via", "rotor")
        assert dropped_bytes(cluster) == 0
    status = cluster.status(later)
    assert (releases(status), status["cluster_version"], status["pins"]) == ([new], version, 1)
    assert not any("finalize" in note for note in status["notes"])
    assert "cluster finalize" in cluster.command(later, "history").stdout
    wait_until(lambda: all(ask(host) == 200 for host in cluster.hosts))
    assert "a later Heliostat" in cluster.command(binary, "status", status=1).stdout

    cluster.command(later, "backup", "after.backup")
    for backup in ("before.backup", "after.backup"):
        cluster.command(later, "restore", backup, "--undo-later")
    assert cluster.status(later)["cluster_version"] == version

    host = cluster.host_of("tor:0")
    running = cluster.pids()
    cluster.install(binary, host)
    refusal = cluster.command(later, "cluster", "restart", status=1).stderr
    assert "nothing was restarted" in refusal and f"finalized at version {version}" in refusal
    assert cluster.pids() == running

    cluster.stop(host)
    cluster.start(host)
    wait_until(lambda: f"finalized at version {version}" in cluster.output(host).read_text())
    cluster.stop(host)
    shutil.rmtree(cluster.data(host))
    cluster.start(host)
    shut_out = cluster.status(later, lambda status: "other_version" in status["trouble_kinds"])
    assert "cannot join" in shut_out["troubles"][0]
    cluster.install(later, host)
    cluster.stop(host)
    cluster.start(host)
    cluster.status(later)


@pytest.fixture
def installed(binary, tmp_path):
    """Runs the program that is installed on a single machine."""
    link = tmp_path / "bin" / "heliostat"
    install(binary, link)

    def run(*args, status=0):
        done = subprocess.run([link, *map(str, args)], cwd=tmp_path, capture_output=True, text=True, timeout=300)
        assert done.returncode == status, done.stdout + done.stderr
        return done

    run.link = link
    (tmp_path / "f.toml").write_text(SMALL_FABRIC.replace("[consensus]", "[consensus]\nreplace_after_ms = 8000"))
    yield run
    install(binary, link)
    run("down")


def test_a_supervisor_follows_the_upgrade_and_still_calls_a_spare(installed, later, tmp_path):
    folder = tmp_path / "heliostat-cluster"
    installed("up", "--fabric", "f.toml", "--no-restart")
    before = pids(folder)
    install(later, installed.link)
    installed("cluster", "restart", "collector")
    wait_until(lambda: "going on as" in (folder / "nodes.log").read_text())
    installed("cluster", "wait")
    assert {name for name, pid in pids(folder).items() if pid != before[name]} == {
        name for name in before if name.startswith("collector:")}

    installed("cluster", "restart")
    rig = Rig(installed, later, folder)
    installed("drain", "--spine", 7)
    rig.kill("switch:7")
    assert "controller:3, controller:4, switch:7" in installed("cluster", "finalize").stderr
    rig.kill("controller:0")
    rig.status_when(lambda status: status["healthy"] and 0 not in [each["id"] for each in status["replicas"]])
    running = pids(folder)
    installed("down")
    assert not any(alive(pid) for pid in running.values())


def test_a_new_cluster_begins_at_its_releases_version(installed, later):
    install(later, installed.link)
    installed("up", "--fabric", "f.toml")
    assert json.loads(installed("status", "--json").stdout)["cluster_version"] == version_of(later)[1]


def test_a_program_that_could_not_join_stops_the_restart_before_it_begins(installed, binary, tmp_path):
    installed("up", "--fabric", "f.toml")
    before = pids(tmp_path / "heliostat-cluster")
    far_ahead = tmp_path / "far-ahead"
    far_ahead.write_text(f"#!/bin/sh\necho release 9.0.0 newest_cluster_version {version_of(binary)[1] + 2}\n")
    far_ahead.chmod(0o755)
    for program, cause in [(shutil.which("false"), "damaged"), (far_ahead, "one release at a time")]:
        install(program, installed.link)
        done = subprocess.run([binary, "cluster", "restart"], cwd=tmp_path, capture_output=True, text=True)
        assert done.returncode == 1 and "would not come back" in done.stderr and cause in done.stderr
    assert pids(tmp_path / "heliostat-cluster") == before
