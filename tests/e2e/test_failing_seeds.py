"""Seeds of the fault simulation, beyond those that CI runs, that once showed a bug."""

import subprocess

import pytest

pytestmark = pytest.mark.offline


def run_seed(binary, seed):
    command = [binary.parent / "fault_sim", "--first", str(seed), "--seeds", "1"]
    done = subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    assert done.returncode == 0, done.stdout


def test_a_job_keeps_its_circuits(binary):
    """Bug 3073."""
    run_seed(binary, 12294)


@pytest.mark.parametrize("seed", [700493, 711388, 741860, 748474])
def test_a_cluster_settles_within_a_second_of_its_last_fault(binary, seed):
    """Bug 3218."""
    run_seed(binary, seed)


def test_forced_changes_of_one_schedule_leave_each_other_their_fibres(binary):
    """Bug 4182."""
    run_seed(binary, 3951)


def test_the_end_of_a_trickle_holds_no_trial_up(binary):
    """Bug 4863."""
    run_seed(binary, 4999)


def test_a_host_that_is_catching_up_sleeps_until_its_next_step(binary):
    """Bug 4862."""
    run_seed(binary, 2085)
