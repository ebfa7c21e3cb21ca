"""Seeds of the fault simulation, beyond those that CI runs, that once showed a bug."""

import subprocess


def test_a_job_keeps_its_circuits(binary):
    """Bug 3073."""
    command = [binary.parent / "fault_sim", "--first", "12294", "--seeds", "1"]
    done = subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    assert done.returncode == 0, done.stdout
