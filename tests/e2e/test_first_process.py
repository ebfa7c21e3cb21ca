"""As a container's first process, the program stops when it is told to, and reaps orphans."""

import os
import signal
import subprocess
from contextlib import contextmanager
from pathlib import Path

import pytest
from live_support import wait_until

CONTAINER = ["unshare", "--map-root-user", "--pid", "--fork", "--kill-child"]
pytestmark = pytest.mark.skipif(subprocess.run([*CONTAINER, "true"], check=False).returncode != 0,
                                reason="needs process namespaces")


def children(pid):
    return [int(each) for each in Path(f"/proc/{pid}/task/{pid}/children").read_text().split()]


@contextmanager
def reading_for_ever(binary, tmp_path, prelude=":"):
    """Gives the container and its first process, which is a command that has no handlers, and waits on a pipe."""
    os.mkfifo(tmp_path / "t.csv")
    command = [*CONTAINER, "sh", "-c", f'{prelude}; exec "$0" trace stats t.csv', binary]
    with subprocess.Popen(command, cwd=tmp_path) as container:
        try:
            with (tmp_path / "t.csv").open("w"):
                yield container, children(container.pid)[0]
        finally:
            container.kill()


@pytest.mark.parametrize("number", [signal.SIGTERM, signal.SIGHUP])
def test_a_signal_stops_it(binary, tmp_path, number):
    with reading_for_ever(binary, tmp_path) as (container, first):
        os.kill(first, number)
        assert container.wait(60) == 128 + number


def test_it_reaps_a_process_that_it_did_not_start(binary, tmp_path):
    with reading_for_ever(binary, tmp_path, "(sleep 600 &)") as (_, first):
        def orphans():
            return [pid for pid in children(first) if Path(f"/proc/{pid}/comm").read_text() == "sleep\n"]

        orphan = wait_until(orphans)[0]
        os.kill(orphan, signal.SIGKILL)
        wait_until(lambda: orphan not in children(first))


def test_it_exits_as_the_command_does(binary):
    assert subprocess.run([*CONTAINER, binary, "no-such-command"], capture_output=True, check=False).returncode == 2
