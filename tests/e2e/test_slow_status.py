"""A client that is slow at its own handshakes blames no node."""

import signal
import subprocess
import time

from test_credential_recovery import lose, rotate_in_place


def run_starved(command, folder):
    """As on a busy machine, it gets a millisecond in every fifty."""
    with (folder / "said").open("w") as out, subprocess.Popen(command, cwd=folder, stdout=out, stderr=out) as process:
        while process.poll() is None:
            process.send_signal(signal.SIGSTOP)
            time.sleep(0.05)
            process.send_signal(signal.SIGCONT)
            time.sleep(0.001)
    return process.returncode, (folder / "said").read_text()


def test_a_starved_status_finds_the_replicas_that_turn_its_credentials_away(heliostat, binary, local, tmp_path):
    for name in ["viewer", "operator"]:
        rotate_in_place(heliostat, local, name)
        (local / "credentials" / f"{name}.pem").unlink()
    heliostat("down")
    lose(local, "*")
    assert "left running" in heliostat("up", status=1).stderr
    code, said = run_starved([binary, "status"], tmp_path)
    assert code == 0 and "force-resume" in said, said
