"""Clusters of several machines, each a loopback address with a share of its own, whose placement changes."""

import json
import os
import re
import shutil
import signal
import subprocess
import time
import tomllib

import pytest
from live_support import SMALL_FABRIC, pids, wait_until
from operator_support import delete_memos


def address(number):
    return f"127.{150 + os.getpid() // 256 % 50}.{os.getpid() % 256}.{number}"


class Machines:
    def __init__(self, heliostat, binary, folder):
        self.heliostat, self.binary, self.folder = heliostat, binary, folder
        self.file = folder / "heliostat-cluster/cluster.toml"
        self.supervisors = {}

    def found(self, count):
        hosts = [address(number + 1) for number in range(count)]
        (self.folder / "hosts").write_text("\n".join(hosts))
        (self.folder / "f.toml").write_text(SMALL_FABRIC)
        self.heliostat("cluster", "init", "hosts", "--fabric", "f.toml")
        for host in hosts:
            self.start(host)
        self.heliostat("cluster", "wait")

    def copy_share(self, host):
        shutil.copytree(self.file.parent / "machines" / host, self.folder / host, dirs_exist_ok=True)

    def start(self, host):
        self.copy_share(host)
        self.supervisors[host] = subprocess.Popen([self.binary, "cluster", "serve", "--cluster", self.folder / host])

    def stop(self, host):
        supervisor = self.supervisors.pop(host)
        supervisor.terminate()
        supervisor.wait(60)

    def edit(self, pattern, replacement):
        """Edits the cluster file, and gives it to every machine that runs. Returns the notes of `cluster split`."""
        self.file.write_text(re.sub(pattern, replacement, self.file.read_text()))
        notes = self.heliostat("cluster", "split").stderr
        for host, supervisor in self.supervisors.items():
            self.copy_share(host)
            supervisor.send_signal(signal.SIGHUP)
        return notes

    def host_of(self, name):
        return next(node["host"] for node in tomllib.loads(self.file.read_text())["nodes"] if node["name"] == name)

    def status(self):
        done = subprocess.run([self.binary, "status", "--json"], cwd=self.folder, capture_output=True, text=True)
        return json.loads(done.stdout)


@pytest.fixture
def machines(heliostat, binary, tmp_path):
    made = Machines(heliostat, binary, tmp_path)
    yield made
    for host in list(made.supervisors):
        made.stop(host)


def test_a_machine_is_replaced_by_one_with_another_address(machines, heliostat):
    machines.found(4)
    heliostat("schedule", "pin", 6, 0, 1)
    dead = machines.host_of("controller:0")
    machines.stop(dead)
    before = {host: pids(machines.folder / host) for host in machines.supervisors}
    machines.edit(f'"{dead}"', f'"{address(9)}"')
    machines.start(address(9))
    heliostat("cluster", "wait", "--timeout-s", 30)
    assert before == {host: pids(machines.folder / host) for host in before}
    heliostat("cluster", "restart")
    wait_until(lambda: (status := machines.status())["healthy"] and status["pins"] == 1)


def test_a_switch_that_was_lost_with_a_replica_is_moved_after_a_forced_resume(machines, heliostat):
    machines.found(3)
    kept, dead = machines.host_of("switch:6"), machines.host_of("switch:7")
    (third,) = set(machines.supervisors) - {kept, dead}
    machines.stop(dead)
    machines.stop(third)
    lost = (each for each in range(3) if machines.host_of(f"controller:{each}") != kept)
    heliostat("replica", "force-resume", *lost, 3, 4)
    wait_until(lambda: "1 of 2 demand-aware switches" in machines.status()["refusal"])
    machines.edit(f'"{dead}"', f'"{address(9)}"')
    machines.start(address(9))
    machines.start(third)
    heliostat("cluster", "wait", "--timeout-s", 30)
    wait_until(lambda: machines.status()["accepting_schedules"])
    heliostat("schedule", "pin", 7, 0, 1)


def test_one_machine_of_three_is_given_up_by_the_number_of_its_replica(machines, heliostat):
    machines.found(3)
    spares = {machines.host_of(f"controller:{each}") for each in (3, 4)}
    dead = next(host for host in map(machines.host_of, ["switch:6", "switch:7"]) if host in spares)
    (replica,) = (each for each in range(3) if machines.host_of(f"controller:{each}") == dead)
    for host in list(machines.supervisors):
        machines.stop(host)
        delete_memos(machines.folder / host)
    for host in {address(number + 1) for number in range(3)} - {dead}:
        machines.start(host)
    wait_until(lambda: f"force-resume {replica}" in machines.status()["refusal"])
    heliostat("replica", "force-resume", replica)


class NeedsBothSwitchesError(Exception):
    pass


@pytest.mark.xfail(reason="bug 243: two switches are the only witnesses", strict=True, raises=NeedsBothSwitchesError)
def test_a_fabric_of_two_switches_takes_requests_without_one_after_a_forced_resume(machines, heliostat, binary):
    machines.found(5)
    dead = machines.host_of("switch:7")
    hosts = list(machines.supervisors)
    for host in hosts:
        machines.stop(host)
        shutil.rmtree(machines.folder / host / "data")
    for host in hosts:
        machines.start(host)
    wait_until(lambda: "`heliostat replica force-resume`" in machines.status()["refusal"])
    heliostat("replica", "force-resume")
    heliostat("cluster", "wait")
    machines.stop(dead)
    wait_until(lambda: (status := machines.status())["leader"] is not None and "switch:7" in status["missing"])
    command = [binary, "schedule", "pin", "6", "0", "1"]
    pin = subprocess.run(command, cwd=machines.folder, capture_output=True, text=True)
    if "1 of 2 demand-aware switches" in pin.stderr:
        raise NeedsBothSwitchesError
    assert pin.returncode == 0, pin.stderr


def test_a_reload_moves_a_process_to_another_port(machines, heliostat):
    machines.found(4)
    machines.edit(r'("collector:0".*?port = )\d+', r"\g<1>7600")
    heliostat("cluster", "wait", "--timeout-s", 30)
    wait_until(lambda: machines.status()["healthy"])


def test_a_reload_starts_a_controller_that_the_file_did_not_list(machines, heliostat):
    machines.found(4)
    whole, host = machines.file.read_text(), machines.host_of("controller:4")
    machines.edit(r'.*"controller:4".*\n', "")
    machines.stop(host)
    machines.start(host)
    heliostat("cluster", "wait")
    machines.file.write_text(whole)
    machines.edit(r'("controller:4".*), spare = true', r"\1")
    wait_until(lambda: "controller:4" in pids(machines.folder / host), 30)


def test_half_of_the_voters_on_one_machine_are_a_trouble(machines, heliostat):
    machines.found(3)
    crowded = machines.host_of("controller:3")
    assert f"losing {crowded} would cost" in machines.edit(r'("controller:3".*), spare = true', r"\1")
    heliostat("replica", "add", 3)
    wait_until(lambda: machines.status()["trouble_kinds"] == ["few_voters"], 30)
    assert crowded in heliostat("status", "--check", status=1).stdout
    heliostat("replica", "remove", next(each for each in range(3) if machines.host_of(f"controller:{each}") == crowded))
    wait_until(lambda: machines.status()["healthy"])


def test_init_tries_the_loss_of_a_machine_that_has_only_tors(heliostat, tmp_path):
    rings = [[(tor + step) % 16 for tor in range(16)] for step in (1, 3)]
    (tmp_path / "f.toml").write_text(f"tors = 16\nstatic.matchings = {rings}\nrotor.spines = 0\n"
                                     "demand_aware.spines = 2\nconsensus.replicas = 3\n")
    (tmp_path / "hosts").write_text("\n".join(address(number) for number in range(1, 16)))
    refusal = heliostat("cluster", "init", "hosts", "--fabric", "f.toml", "--tor-hosts", 4, status=2).stderr
    assert "no static or rotor path" in refusal


def test_a_replica_knows_that_a_spare_has_left_its_machine(machines, heliostat):
    machines.found(3)
    assert machines.host_of("controller:3") == machines.host_of("controller:0")
    machines.edit(r'("controller:3", host = )"[^"]*"(.*), spare = true', rf'\1"{address(9)}"\2')
    machines.start(address(9))
    wait_until(lambda: subprocess.run([machines.binary, "replica", "add", "3"], cwd=machines.folder).returncode == 0)
    wait_until(lambda: machines.status()["healthy"])
    first = next(node for node in tomllib.loads(machines.file.read_text())["nodes"] if node["name"] == "controller:0")
    url = f"http://{first['host']}:{first['http_port']}/healthz"
    ask = ["curl", "-q", "-sk", "--noproxy", "*", url]

    def verdict():
        return wait_until(lambda: json.loads(subprocess.run(ask, capture_output=True).stdout or "null"))["healthy"]

    time.sleep(1)  # The replica may go by a cluster file that is so old.
    token = (machines.file.parent / "credentials" / "viewer.token").read_text().strip()
    first_answer = subprocess.run([*ask[:-1], "-H", "@-", url.replace("healthz", "v1/status")], capture_output=True,
                                  text=True, input=f"Authorization: Bearer {token}")
    assert json.loads(first_answer.stdout)["crowded_machine"] is None
    wait_until(verdict, 10)


def test_a_growth_must_survive_the_loss_of_each_machine(heliostat, tmp_path):
    for name, tors in [("f.toml", 16), ("larger.toml", 64)]:
        rings = [[(tor + step) % tors for tor in range(tors)] for step in (1, 3, 5, 7)]
        (tmp_path / name).write_text(f"tors = {tors}\nstatic.matchings = {rings}\nrotor.spines = 0\n"
                                     "demand_aware.spines = 2\nconsensus.replicas = 3\n")
    (tmp_path / "hosts").write_text("\n".join(address(number) for number in range(1, 18)))
    heliostat("cluster", "init", "hosts", "--fabric", "f.toml", "--tor-hosts", 4)
    assert "no static or rotor path" in heliostat("fabric", "apply", "larger.toml", status=2).stderr
