"""Forced resumes, restores and clones, where each machine has its own files and not all of them agree."""

import shutil
import tomllib

import pytest
from live_support import SMALL_FABRIC, wait_until

LARGER = SMALL_FABRIC.replace("tors = 16", "tors = 24")


def write_larger(machines):
    text = (machines.folder / "fabric.toml").read_text().replace("tors = 16", "tors = 24")
    (machines.root / "larger.toml").write_text(text)


def restart_larger(machines, *hosts):
    machines.stop()
    shutil.copy(machines.root / "larger.toml", machines.folder / "fabric.toml")
    machines.heliostat("cluster", "split")
    machines.copy_shares(*hosts)
    machines.start()


def started(machines):
    machines.start()
    machines.heliostat("cluster", "wait")
    machines.heliostat("schedule", "pin", 6, 0, 1)


def replace_2_by_3(machines):
    machines.start_spare(3)
    machines.heliostat("replica", "add", 3)
    machines.heliostat("replica", "remove", 2)
    machines.heliostat("schedule", "pin", 7, 2, 3)
    machines.stop()
    shutil.copy(machines.folder / "cluster.toml", machines.share(machines.host_of("controller:2")))


def gather(machines, *replicas):
    for replica in replicas:
        shutil.copytree(machines.log_of(replica), machines.root / "gathered/data" / f"controller-{replica}")


def test_no_resume_is_forced_beside_replicas_of_another_size(machines):
    started(machines)
    write_larger(machines)
    machines.heliostat("fabric", "apply", "larger.toml")
    missed = machines.host_of("controller:0")
    restart_larger(machines, *set(machines.hosts) - {missed})
    status = machines.status_when(lambda status: "is running" in status["refusal"], missed)
    assert "another number of ToRs" in status["refusal"] and "force-resume" not in status["refusal"]
    refused = machines.heliostat("replica", "force-resume", 1, 2, "--cluster", machines.share(missed), status=1)
    assert "is running" in refused.stderr


def misses_only_2(status):
    """While replica 0 or 1 is still starting, the command names that one first."""
    return "`heliostat replica force-resume 2" in status["refusal"]


def force_without_3(machines):
    """Returns the refusal, on a machine that was never told of replica 3."""
    late, first = machines.host_of("controller:3"), machines.host_of("controller:0")
    machines.start(*set(machines.hosts) - {late})
    machines.status_when(misses_only_2, first)
    refusal = machines.heliostat("replica", "force-resume", 2, "--cluster", machines.share(first), status=1).stderr
    return refusal, machines.status_when(misses_only_2, first)


def expect_the_log_of_3(machines, *gone):
    machines.start(machines.host_of("controller:3"))
    machines.status_when(lambda status: "the log is missing" in status["refusal"])
    machines.heliostat("replica", "force-resume", *gone)
    machines.status_when(lambda status: status["pins"] == 2)


def test_a_voter_that_only_the_switches_know_of_is_not_given_up_unnamed(machines):
    started(machines)
    replace_2_by_3(machines)
    for replica in (0, 1):
        shutil.rmtree(machines.log_of(replica))
    refusal, status = force_without_3(machines)
    assert "add 3 to the command" in refusal and "does not answer: 3." in status["refusal"]
    assert "`heliostat replica force-resume 2`" in status["refusal"]
    expect_the_log_of_3(machines)


def test_nor_is_one_on_a_silent_machine_when_all_others_have_lost_everything(machines):
    started(machines)
    replace_2_by_3(machines)
    for host in set(machines.hosts) - {machines.host_of("controller:3")}:
        shutil.rmtree(machines.data(host))
    assert "add 3 4 to the command" in force_without_3(machines)[0]
    expect_the_log_of_3(machines, 2, 4)


@pytest.mark.parametrize("folder", ["beside the others", "its own"])
def test_nor_is_one_that_is_down_on_a_running_machine(machines, folder):
    first = machines.host_of("controller:0")
    file = machines.share(machines.host_of("controller:3")) / "cluster.toml"
    with_3_spare = file.read_text()
    started(machines)
    replace_2_by_3(machines)
    file.write_text(with_3_spare)
    shutil.move(machines.log_of(3), machines.root / "log")
    for host in machines.hosts:
        shutil.rmtree(machines.data(host))
    if folder == "beside the others":
        shutil.copytree(machines.root / "log", machines.log_of(3))
    machines.start()
    machines.status_when(misses_only_2, first)
    done = machines.heliostat("replica", "force-resume", 2, "--cluster", machines.share(first), status=1)
    assert "add 3 4 to the command" in done.stderr
    machines.status_when(lambda status: "`heliostat replica force-resume 2 3 4`" in status["refusal"], first)
    machines.heliostat("replica", "force-resume", 2, 3, 4, "--cluster", machines.share(first))
    machines.serving()


@pytest.mark.parametrize("shares", ["kept", "new", "old copies", "old copies over them", "kept by one"])
def test_nor_is_one_that_only_shares_could_know_of(machines, shares):
    """Its own machine has lost its share, and its data folder is not in sight."""
    hosts = [machines.host_of(f"controller:{replica}") for replica in range(3)]
    started(machines)
    wait_until(lambda: all(any(machines.share(host).glob("founding/first-voters-*")) for host in hosts))
    for host in machines.hosts:
        shutil.copytree(machines.share(host), machines.root / "copies" / host)
    machines.start_spare(3)
    machines.heliostat("replica", "add", 3, "--cluster", machines.share(machines.host_of("controller:3")))
    wait_until(lambda: all(any(machines.share(host).glob("founding/changed-*")) for host in hosts))
    machines.stop()
    for host in machines.hosts:
        shutil.rmtree(machines.data(host))
        if host in {"kept": hosts, "kept by one": hosts[:1]}.get(shares, []):
            machines.copy_shares(host)
            continue
        if shares == "old copies over them":  # As `rsync --delete` does it.
            for record in machines.share(host).glob("founding/*"):
                record.unlink()
        else:
            shutil.rmtree(machines.share(host))
        if shares == "new":
            machines.copy_shares(host)
        else:
            shutil.copytree(machines.root / "copies" / host, machines.share(host), dirs_exist_ok=True)
    machines.start()
    machines.status_when(lambda status: "`heliostat replica force-resume 3 4`" in status["refusal"])
    assert "add 3 4 to the command" in machines.heliostat("replica", "force-resume", status=1).stderr


def test_spares_need_no_naming_if_the_shares_know_that_the_voters_never_changed(machines):
    hosts = [machines.host_of(f"controller:{replica}") for replica in range(3)]
    started(machines)
    wait_until(lambda: all(any(machines.share(host).glob("founding/first-voters-*")) for host in hosts))
    machines.stop()
    for host in machines.hosts:
        shutil.rmtree(machines.data(host))
    machines.copy_shares()
    machines.start()
    machines.status_when(lambda status: "`heliostat replica force-resume`" in status["refusal"])
    machines.heliostat("replica", "force-resume")
    machines.serving()


def test_most_shares_are_not_enough_as_a_forced_resume_can_have_passed_them_by(machines):
    hosts = [machines.host_of(f"controller:{replica}") for replica in range(3)]
    started(machines)
    wait_until(lambda: all(any(machines.share(host).glob("founding/first-voters-*")) for host in hosts))
    machines.stop()
    for host in machines.hosts:
        shutil.rmtree(machines.data(host))
    machines.start(*set(machines.hosts) - {hosts[0]})
    machines.status_when(lambda status: "`heliostat replica force-resume 0 3 4`" in status["refusal"], hosts[1])
    refused = machines.heliostat("replica", "force-resume", 0, "--cluster", machines.share(hosts[1]), status=1)
    assert "3 4" in refused.stderr


@pytest.mark.parametrize("its_machine_runs", [True, False])
def test_nor_is_one_that_was_added_after_the_other_folders_were_copied(machines, its_machine_runs):
    first, late = machines.host_of("controller:0"), machines.host_of("controller:3")
    started(machines)
    machines.stop()
    for host in machines.hosts:
        shutil.copytree(machines.root / host, machines.root / "copies" / host)
    machines.start()
    machines.heliostat("cluster", "wait")  # The spare's supervisor must run before it can be reloaded.
    machines.serving()
    replace_2_by_3(machines)
    shutil.copytree(machines.log_of(3), machines.root / "copies" / late / "var/data/controller-3")
    for host in machines.hosts:
        shutil.rmtree(machines.root / host)
        shutil.move(machines.root / "copies" / host, machines.root / host)
    if not its_machine_runs:
        for folder in machines.root.glob("*/var/data/switch-*"):
            shutil.rmtree(folder)
    file = machines.share(machines.host_of("controller:2")) / "cluster.toml"
    shutil.copy(machines.folder / "cluster.toml", file)
    machines.start(*(host for host in machines.hosts if its_machine_runs or host != late))
    machines.status_when(misses_only_2, first)
    done = machines.heliostat("replica", "force-resume", 2, "--cluster", machines.share(first), status=1)
    assert f"add {'3' if its_machine_runs else '3 4'} to the command" in done.stderr


@pytest.mark.parametrize("written_by", ["this cluster", "the cluster that was cloned"])
def test_an_old_log_in_the_folder_of_a_spare_does_not_stand_in_the_way(machines, written_by):
    started(machines)
    machines.stop()
    shutil.copytree(machines.log_of(0), machines.root / "old")
    if written_by != "this cluster":
        gather(machines, 0, 1, 2)
        machines.heliostat("cluster", "clone", "new", "--replicas", 3, "--data", "gathered")
        machines.start()  # The old log gets ahead of the clone's.
        machines.serving()
        machines.heliostat("schedule", "pin", 7, 4, 5)
        machines.stop()
        shutil.copytree(machines.log_of(0), machines.root / "old", dirs_exist_ok=True)
        shutil.rmtree(machines.folder)
        (machines.root / "new").rename(machines.folder)
        machines.copy_shares()
        for replica in range(3):
            shutil.rmtree(machines.log_of(replica))
            shutil.copytree(machines.folder / f"data/controller-{replica}", machines.log_of(replica))
    machines.start()
    machines.heliostat("cluster", "wait")
    machines.heliostat("schedule", "pin", 7, 2, 3)
    machines.stop()
    shutil.copytree(machines.root / "old", machines.log_of(3))
    machines.start(*set(machines.hosts) - {machines.host_of("controller:2")})
    machines.status_when(lambda status: "`heliostat replica force-resume 2`" in status["refusal"])
    machines.heliostat("replica", "force-resume", 2)
    assert machines.serving()["pins"] == 2


def test_a_removed_replica_that_outlives_the_voters_disks_gives_advice_that_works(rig):
    rig.healthy()
    rig.heliostat("schedule", "pin", 6, 0, 1)
    rig.start("controller:3")
    rig.heliostat("replica", "add", 3)
    rig.heliostat("replica", "remove", 2)
    voters = [f"controller:{number}" for number in (0, 1, 3)]
    rig.cut_power(*voters)
    for name in voters:
        shutil.rmtree(rig.folder / "data" / name.replace(":", "-"))
        rig.start(name)
    status = rig.status_when(lambda status: "`heliostat replica force-resume`" in status["refusal"])
    assert "name them all" not in status["refusal"]
    rig.heliostat("replica", "force-resume")
    rig.status_when(lambda status: status["pins"] == 1)


def test_a_restore_brings_back_a_growth(machines):
    started(machines)
    write_larger(machines)
    machines.heliostat("backup", "before")
    machines.heliostat("fabric", "apply", "larger.toml", "--request-id", 77)
    machines.heliostat("backup", "after")
    machines.stop()
    for host in machines.hosts:
        shutil.rmtree(machines.data(host))
    machines.start()
    machines.status_when(lambda status: "the log is missing" in status["refusal"])
    machines.heliostat("replica", "force-resume")
    machines.serving()
    machines.heliostat("restore", "after")
    machines.heliostat("restore", "before", "--undo-later")
    machines.heliostat("fabric", "apply", "larger.toml", "--request-id", 77)
    restart_larger(machines)
    assert machines.serving()["tors"] == 24


def test_a_growth_gives_no_undrained_tor_to_a_drained_host(rig, tmp_path):
    (tmp_path / "larger.toml").write_text(LARGER)
    for tor in range(4, 8):
        rig.heliostat("drain", "--tor", tor)
    assert "tor:1 is drained" in rig.heliostat("fabric", "apply", "larger.toml", status=2).stderr


def test_nor_does_a_drain_or_undrain_after_the_growth(machines):
    def change(verb, tor, status=0):
        return machines.heliostat(verb, "--tor", tor, status=status).stderr

    machines.start()
    machines.heliostat("cluster", "wait")
    hosts = (machines.folder / "cluster.toml").read_text().count('"tor:')
    now, later = 16 // hosts, 24 // hosts
    write_larger(machines)
    machines.heliostat("fabric", "apply", "larger.toml")
    for tor in range(1, now):
        change("drain", tor)
    assert "tor:0" in change("drain", 0, status=2)
    for tor in [*range(now, later), 0]:
        change("drain", tor)
    assert "tor:0" in change("undrain", now, status=2)
    for tor in (0, now):
        change("undrain", tor)


def test_nor_does_a_restore(machines):
    machines.start()
    machines.heliostat("cluster", "wait")
    for tor in range(16 // (machines.folder / "cluster.toml").read_text().count('"tor:')):
        machines.heliostat("drain", "--tor", tor)
    machines.heliostat("backup", "drained")
    machines.stop()
    for host in machines.hosts:
        shutil.rmtree(machines.data(host))
    machines.start()
    machines.status_when(lambda status: "the log is missing" in status["refusal"])
    machines.heliostat("replica", "force-resume")
    machines.serving()
    write_larger(machines)
    machines.heliostat("fabric", "apply", "larger.toml")
    assert "tor:0" in machines.heliostat("restore", "drained", "--undo-later", status=2).stderr


def test_down_does_not_say_that_nothing_runs_while_the_machines_do(machines):
    machines.start()
    machines.heliostat("cluster", "wait")
    for folder in (machines.folder, *map(machines.share, machines.hosts)):
        assert "is still running" in machines.heliostat("down", "--cluster", folder, status=1).stderr
    for host in machines.hosts:
        machines.heliostat("down", "--data", machines.data(host))
    assert "Nothing is running" in machines.heliostat("down").stdout


def test_a_clone_takes_only_the_data_of_its_own_stopped_cluster(machines):
    def refusal(*options):
        return machines.heliostat("cluster", "clone", "no", "--replicas", 3, *options, status=1).stderr

    started(machines)
    machines.stop()
    gather(machines, 0, 1, 2)
    machines.start()
    machines.serving()
    assert "Stop the cluster" in refusal("--data", "gathered")
    machines.stop()
    machines.heliostat("cluster", "clone", "first", "--replicas", 3, "--data", "gathered")
    assert "as `cluster clone` wrote it" in refusal("--cluster", "first")
    assert "other credentials" in refusal("--cluster", "first", "--data", "gathered")


def test_a_clone_keeps_its_voters_off_the_machine_of_a_removed_replica(machines):
    started(machines)
    replace_2_by_3(machines)
    gather(machines, 0, 1, 3)
    done = machines.heliostat("cluster", "clone", "new", "--replicas", 3, "--data", "gathered")
    nodes = tomllib.loads((machines.root / "new/cluster.toml").read_text())["nodes"]
    hosts = [node["host"] for node in nodes if node["name"].startswith("controller") and not node.get("spare")]
    assert hosts == [machines.host_of(f"controller:{replica}") for replica in (0, 1, 3)]
    assert f"controller:2 is now on {hosts[2]}" in done.stdout
