"""The shares of a new cluster let it found one log, and never a second."""

import shutil
import subprocess

import pytest
from live_support import wait_until


def lose_every_disk(machines):
    machines.stop()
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
    hosts = [machines.host_of(f"controller:{replica}") for replica in range(3)]
    machines.start()
    wait_until(lambda: not any((machines.share(host) / "new-cluster").exists() for host in hosts), 30)
    lose_every_disk(machines)
    machines.copy_shares(*hosts[:2])
    expect_no_founding(machines, hosts[0])


class SecondLog(AssertionError):
    pass


def wait_in_vain(machines, host):
    wait = [machines.binary, "cluster", "wait", "--timeout-s", "30", "--cluster", machines.share(host)]
    if subprocess.run(wait).returncode == 0:
        raise SecondLog
    machines.status_when(lambda status: "the log is missing" in status["refusal"])


@pytest.mark.xfail(reason="bug 303: `cluster split` hands out the mark again", strict=True, raises=SecondLog)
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


@pytest.mark.xfail(reason="bug 304: a machine's copy of the whole folder gives leave", strict=True, raises=SecondLog)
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
