"""Spares that ran when their cluster stopped to be cloned."""

import re
import shutil

import pytest
from live_support import wait_until
from machines_support import Machines
from test_spare_upkeep import QUICK_SWAPS, stall_until_replaced, voters


@pytest.fixture
def machines(heliostat, binary, tmp_path):
    def with_one_spare(*words):
        return heliostat(*words, "--spare-controllers", 1)

    made = Machines(with_one_spare, binary, tmp_path, fabric=QUICK_SWAPS.replace("= 4000", "= 2000"))
    yield made
    made.stop()


def test_a_spare_that_ran_in_the_old_cluster_serves_its_clone(heliostat, machines, tmp_path):
    machines.start()
    heliostat("cluster", "wait")
    stall_until_replaced(machines, 0)
    machines.stop(machines.host_of("controller:0"))
    machines.start(machines.host_of("controller:0"))
    heliostat("replica", "add", 0)
    machines.stop()
    for replica in range(4):
        shutil.copytree(machines.log_of(replica), tmp_path / f"gathered/data/controller-{replica}")
    old = machines.folder.rename(tmp_path / "old")
    heliostat("cluster", "clone", machines.folder, "--cluster", old, "--replicas", 3, "--data", "gathered")
    file = machines.folder / "cluster.toml"
    file.write_text(re.sub(r'.*"controller:4".*\n', "", file.read_text()))
    heliostat("cluster", "split")
    machines.copy_shares()
    for replica in range(3):
        shutil.rmtree(machines.log_of(replica))
        shutil.copytree(machines.folder / f"data/controller-{replica}", machines.log_of(replica))
    machines.start()
    heliostat("cluster", "wait")
    machines.stop(machines.host_of("controller:1"))
    machines.status_when(lambda status: status["leader"] is not None and 1 not in voters(status))


def test_a_first_voter_that_was_replaced_starts_after_the_voters_are_adopted(heliostat, machines, tmp_path):
    machines.start()
    heliostat("cluster", "wait")
    stall_until_replaced(machines, 0)
    machines.status_when(lambda status: voters(status) == [1, 2, 3] and status["accepting_schedules"])
    machines.stop()
    heliostat("cluster", "init", "hosts", "--fabric", "f.toml", "--first-port", 23800, "--cluster", "other",
              "--spare-controllers", 1)
    for host in machines.hosts:
        shutil.rmtree(machines.share(host) / "credentials")
        shutil.copytree(tmp_path / "other/machines" / host / "credentials", machines.share(host) / "credentials")
    shutil.rmtree(machines.folder / "credentials")
    shutil.copytree(tmp_path / "other/credentials", machines.folder / "credentials")
    for replica in 1, 2, 3:
        host = machines.host_of(f"controller:{replica}")
        heliostat("replica", "adopt", replica, "--cluster", machines.share(host), "--data", machines.data(host))
    machines.start()
    machines.serving()
    wait_until(lambda: list(machines.log_of(0).parent.glob("other-cluster-*-controller-0")), 30)
    heliostat("replica", "add", 0)
