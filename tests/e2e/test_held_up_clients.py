"""A command that is itself held up does not blame the cluster."""

import os
import signal
import subprocess
import time
from contextlib import suppress
from pathlib import Path

from live_support import pids, wait_until

NOTICE = "start_us,src,dst,bytes,duration_us\n3600000000,1,2,1000000000,1000\n"
COMMANDS = [
    ["status"],
    ["schedule", "pin", "6", "1", "2"],
    ["ping", "0", "9"],
    ["notices", "send", "n.csv", "--job", "j"],
]


def sockets(pid):
    count = 0
    for file in Path(f"/proc/{pid}/fd").iterdir():
        with suppress(FileNotFoundError):
            count += os.readlink(file).startswith("socket:")
    return count


def start_and_pause(binary, folder, command, after_s=0):
    """Once it has begun to connect."""
    client = subprocess.Popen([binary, *command], cwd=folder, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE,
                              stderr=subprocess.STDOUT, text=True)
    while client.poll() is None and not sockets(client.pid):
        pass
    time.sleep(after_s)
    client.send_signal(signal.SIGSTOP)
    return client


def threads(pid):
    """Whether any of them is ready to run, and the seconds for which they all have run."""
    ready, ran_ns = False, 0
    for thread in Path(f"/proc/{pid}/task").iterdir():
        with suppress(FileNotFoundError, ProcessLookupError):
            ready |= "State:\tR" in (thread / "status").read_text()
            ran_ns += int((thread / "schedstat").read_text().split()[0])
    return ready, ran_ns / 1e9


def give_turn(client, seconds):
    """Lets a paused command run so long, and longer only while it has been kept from a core."""
    until = threads(client.pid)[1] + seconds
    client.send_signal(signal.SIGCONT)
    time.sleep(seconds)
    while client.poll() is None and (now := threads(client.pid))[0] and now[1] < until:
        time.sleep(0.001)
    client.send_signal(signal.SIGSTOP)


def test_a_command_that_is_paused_past_its_deadline_still_hears_the_nodes(rig, binary, tmp_path):
    (tmp_path / "n.csv").write_text(NOTICE)
    rig.healthy()
    for name in rig.pids:  # So that no command can end before its pause.
        rig.signal(name, signal.SIGSTOP)
    try:
        clients = [start_and_pause(binary, tmp_path, command) for command in COMMANDS]
    finally:
        for name in rig.pids:
            rig.signal(name, signal.SIGCONT)
    try:
        time.sleep(3.2)
        rig.healthy()
    finally:
        for client in clients:
            client.send_signal(signal.SIGCONT)
    said = [client.communicate()[0] for client in clients]
    assert [client.returncode for client in clients] == [0] * len(clients), said


def test_a_command_that_hardly_runs_still_gives_up_on_silent_replicas(rig, binary, tmp_path):
    replicas = [f"controller:{index}" for index in range(3)]
    for name in replicas:
        rig.signal(name, signal.SIGSTOP)
    client = start_and_pause(binary, tmp_path, COMMANDS[1])

    def ends_in_a_short_run():
        time.sleep(0.16)
        client.send_signal(signal.SIGCONT)
        time.sleep(0.005)
        client.send_signal(signal.SIGSTOP)
        return client.poll() is not None

    try:
        wait_until(ends_in_a_short_run)
    finally:
        client.kill()
        for name in replicas:
            rig.signal(name, signal.SIGCONT)
    assert "refused: no controller replica answers" in client.communicate()[0]


def test_a_command_that_sleeps_through_the_time_for_a_handshake_tries_again(heliostat, binary, local, tmp_path):
    # With several credentials, it would try the next anyway.
    heliostat("credential", "issue", "wall", "--kind", "viewer", "--out", "wall")
    heliostat("down")
    layout = local / "cluster.toml"
    layout.write_text(layout.read_text().replace("local_sockets = true", "local_sockets = false"))
    heliostat("up")
    nodes = pids(local).values()
    for pid in nodes:
        os.kill(pid, signal.SIGSTOP)
    try:
        client = start_and_pause(binary, tmp_path, ["status", "--token-file", "wall"], after_s=0.3)
    finally:
        for pid in nodes:
            os.kill(pid, signal.SIGCONT)
    time.sleep(32)
    client.send_signal(signal.SIGCONT)
    said = client.communicate()[0]
    assert client.returncode == 0, said


def test_a_wait_that_hardly_runs_still_times_out(rig, binary, tmp_path):
    rig.kill("collector:0")
    client = start_and_pause(binary, tmp_path, ["cluster", "wait", "--timeout-s", "1"])
    runs = 0
    try:
        while client.poll() is None and runs < 30:  # Together they are far under a second.
            time.sleep(0.5)
            give_turn(client, 0.01)
            runs += 1
    finally:
        client.kill()
    assert "not ready after 1 s" in client.communicate()[0]


def test_a_wait_does_not_make_up_for_all_the_time_that_it_was_held_up(rig, binary, tmp_path):
    rig.kill("collector:0")
    client = start_and_pause(binary, tmp_path, ["cluster", "wait", "--timeout-s", "12"], after_s=2)
    time.sleep(10)
    runs = 0
    try:
        # An eighth of a second counts for each, so the last look takes 16, and the lost time would take 75.
        while client.poll() is None and runs < 50:
            time.sleep(0.5)
            give_turn(client, 0.01)
            runs += 1
    finally:
        client.kill()
    assert "not ready after 12 s" in client.communicate()[0]
