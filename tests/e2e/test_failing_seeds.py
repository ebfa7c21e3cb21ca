"""Seeds of the fault simulation, beyond those that CI runs, that show an open bug."""

import subprocess

import pytest


class LostCircuitError(Exception):
    pass


@pytest.mark.xfail(reason="bug 3073: not traced", strict=True, raises=LostCircuitError)
def test_a_job_keeps_its_circuits(binary):
    command = [binary.parent / "fault_sim", "--first", "12294", "--seeds", "1"]
    done = subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    if "has lost" in done.stdout:
        raise LostCircuitError(done.stdout)
    assert done.returncode == 0, done.stdout
