"""The shares of a new cluster let it found one log, and never a second."""

import shutil
import subprocess
import time

import pytest
from live_support import FAKETIME, wait_until


def first_hosts(machines):
    return [machines.host_of(f"controller:{replica}") for replica in range(3)]


def lose_every_disk(machines, rebooted=True):
    machines.stop(rebooted=rebooted)
    for host in machines.hosts:
        shutil.rmtree(machines.data(host))


def expect_no_founding(machines, host):
    machines.start()
    machines.heliostat("cluster", "wait", "--timeout-s", 3, "--cluster", machines.share(host), status=1)
    machines.status_when(lambda status: "the log is missing" in status["refusal"], host)


@pytest.mark.parametrize("writable", ["folder", "mark", "nothing"])
def test_machines_that_start_without_their_data_found_no_second_log(machines, writable):
    for host in machines.hosts:
        (machines.share(host) / "new-cluster").chmod(0o444 if writable == "nothing" else 0o644)
        machines.share(host).chmod(0o700 if writable == "folder" else 0o500)
    machines.start()
    if writable == "nothing":
        machines.status_when(lambda status: "cluster wait" in status["refusal"])
        machines.heliostat("cluster", "wait")
    assert machines.serving()["generation"] == 0
    machines.heliostat("schedule", "pin", 6, 0, 1)
    assert not list(machines.folder.rglob("new-cluster"))
    lose_every_disk(machines)
    expect_no_founding(machines, machines.host_of("controller:0"))


def test_a_share_that_is_put_back_as_it_was_issued_founds_no_second_log(machines):
    hosts = first_hosts(machines)
    machines.start()
    wait_until(lambda: not any((machines.share(host) / "new-cluster").exists() for host in hosts), 30)
    lose_every_disk(machines)
    for host in hosts[:2]:
        shutil.rmtree(machines.share(host))
    machines.copy_shares(*hosts[:2])
    expect_no_founding(machines, hosts[0])


def wait_in_vain(machines, host):
    machines.status_when(lambda status: "the log is missing" in status["refusal"])
    machines.heliostat("cluster", "wait", "--timeout-s", 5, "--cluster", machines.share(host), status=1)
    machines.status_when(lambda status: "the log is missing" in status["refusal"])


def test_shares_that_are_split_again_found_no_second_log(machines):
    host = machines.host_of("controller:0")
    machines.start()
    machines.heliostat("cluster", "wait", "--cluster", machines.share(host))
    machines.heliostat("schedule", "pin", 6, 0, 1)
    lose_every_disk(machines)
    machines.heliostat("cluster", "split")
    machines.copy_shares()
    machines.start()
    wait_in_vain(machines, host)


def test_a_wait_in_a_read_only_copy_of_the_whole_folder_founds_no_second_log(machines):
    host = machines.host_of("controller:0")
    for each in machines.hosts:
        (machines.share(each) / "new-cluster").chmod(0o444)
        machines.share(each).chmod(0o500)
    machines.start()
    machines.heliostat("cluster", "wait")
    lose_every_disk(machines)
    machines.start()
    machines.status_when(lambda status: "the log is missing" in status["refusal"])
    shutil.copytree(machines.folder / "credentials", machines.share(host) / "credentials", dirs_exist_ok=True)
    machines.share(host).chmod(0o700)  # As it is for root. The replica has already found it read-only.
    wait_in_vain(machines, host)


@pytest.mark.parametrize("mode", [0o700, 0o500])
def test_marks_that_are_copied_out_again_from_a_folder_that_never_saw_the_log_count_for_nothing(machines, mode):
    def start():
        for host in machines.hosts:
            machines.share(host).chmod(mode)
        machines.start()

    start()
    marks = [machines.share(host) / "new-cluster" for host in first_hosts(machines)]
    wait_until(lambda: not any(mark.exists() and mark.stat().st_size == 0 for mark in marks))
    lose_every_disk(machines)
    machines.copy_shares()
    assert all(mark.stat().st_size == 0 for mark in marks)
    start()
    machines.status_when(lambda status: "the log is missing" in status["refusal"])
    machines.heliostat("cluster", "wait", "--timeout-s", 3, status=1)


@pytest.mark.parametrize("lost", ["between two runs", "to a copy that deletes"])
def test_a_share_that_lacks_the_record_of_the_founding_gets_it_again(machines, lost):
    def recorded():
        shares = map(machines.share, first_hosts(machines))
        return all(any(share.glob("founding/done-*")) and not (share / "new-cluster").exists() for share in shares)

    machines.start()
    wait_until(recorded)
    if lost == "between two runs":
        machines.stop()
    for host in first_hosts(machines):
        next(machines.share(host).glob("founding/done-*")).unlink()
    if lost == "between two runs":
        machines.start()
    wait_until(recorded)
    lose_every_disk(machines)
    machines.copy_shares()
    machines.start()
    machines.status_when(lambda status: "the log is missing" in status["refusal"])


def test_only_the_folder_that_init_wrote_gives_leave(machines):
    for host in machines.hosts:
        (machines.share(host) / "founding").chmod(0o500)
    shutil.copytree(machines.folder, machines.root / "copy")
    machines.start()
    machines.status_when(lambda status: "cluster wait" in status["refusal"])
    machines.heliostat("cluster", "wait", "--timeout-s", 3, "--cluster", "copy", status=1)
    machines.folder.rename(machines.root / "moved")
    machines.heliostat("cluster", "wait", "--cluster", "moved")


def test_machines_that_are_given_the_shares_of_another_cluster_found_its_log(machines):
    machines.start()
    machines.heliostat("cluster", "wait")
    lose_every_disk(machines)
    shutil.rmtree(machines.folder)
    machines.heliostat("cluster", "init", "hosts", "--fabric", "f.toml", "--first-port", 23800)
    machines.copy_shares()
    machines.start()
    assert machines.serving()["generation"] == 0


@pytest.mark.skipif(FAKETIME is None, reason="needs libfaketime")
def test_shares_that_were_issued_long_ago_found_a_log_only_with_leave(machines, monkeypatch):
    """No replica can tell them from saved copies, on machines that have lost their data."""
    with monkeypatch.context() as patch:
        patch.setenv("LD_PRELOAD", str(FAKETIME))
        patch.setenv("FAKETIME", "+2h")
        patch.setenv("FAKETIME_DONT_FAKE_MONOTONIC", "1")
        machines.start()
    status = machines.status_when(lambda status: status["accepting_schedules"] or "cluster wait" in status["refusal"])
    assert not status["accepting_schedules"]
    machines.heliostat("cluster", "wait")
    assert machines.serving()["generation"] == 0


class SecondLog(AssertionError):
    pass


NO_TRACE = pytest.mark.xfail(strict=True, raises=SecondLog, reason="bug 2115: nothing differs from a first start")


def just_booted():
    """Runs a command on a machine that has been up for no time."""
    return ["unshare", "--time", f"--boottime=-{int(time.clock_gettime(time.CLOCK_BOOTTIME))}"]


@pytest.mark.parametrize("machine", ["kept", "rebooted", pytest.param("replaced", marks=NO_TRACE)])
def test_saved_shares_found_no_second_log_within_their_first_hour(machines, machine):
    if machine == "rebooted" and subprocess.run([*just_booted(), "true"], capture_output=True).returncode != 0:
        pytest.skip("needs a time namespace")
    issued = time.time()
    saved = shutil.copytree(machines.folder / "machines", machines.root / "saved")
    machines.start()
    machines.heliostat("cluster", "wait")
    lose_every_disk(machines, rebooted=machine != "kept")
    for host in machines.hosts:
        shutil.rmtree(machines.share(host))
        shutil.copytree(saved / host, machines.share(host))
    wait_until(lambda: machine != "rebooted" or time.time() > issued + 3)  # The dates are in whole seconds.
    machines.start(through=just_booted() if machine == "rebooted" else ())
    status = machines.status_when(lambda status: status["accepting_schedules"] or "is missing" in status["refusal"])
    if status["accepting_schedules"]:
        raise SecondLog
