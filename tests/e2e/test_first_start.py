"""A new cluster says what it waits for, starts on an operator's word, and tells each machine when it serves."""

import http.client
import os
import shutil
import signal
import subprocess
import socket

import pytest
from live_support import pids, wait_until

COMMAND = "`heliostat cluster wait --new`"
READY_PORT = 23799


@pytest.fixture
def waiting(machines):
    """Machines whose shares are read-only, so that their replicas need leave, as after a boot."""
    for host in machines.hosts:
        (machines.share(host) / "founding").chmod(0o500)
    machines.start(options=["--ready-port", str(READY_PORT)])
    machines.status_when(lambda status: COMMAND in status["refusal"])
    return machines


def ask(host, path="/readyz", method="GET"):
    link = http.client.HTTPConnection(host, READY_PORT, timeout=60)
    try:
        link.request(method, path)
        return link.getresponse().status
    except ConnectionRefusedError:
        return None
    finally:
        link.close()


def test_the_log_and_a_failed_wait_name_the_command_which_works_from_a_copy(waiting):
    shutil.copytree(waiting.folder, waiting.root / "copy")
    assert COMMAND in waiting.heliostat("cluster", "wait", "--timeout-s", 2, "--cluster", "copy", status=1).stderr
    wait_until(lambda: COMMAND in waiting.output(waiting.host_of("controller:0")).read_text())
    waiting.heliostat("cluster", "wait", "--new", "--cluster", "copy")
    assert waiting.serving()["generation"] == 0


def test_it_works_from_a_replicas_share_and_never_replaces_a_log(waiting):
    hosts = [waiting.host_of(f"controller:{replica}") for replica in range(3)]
    share = waiting.share(hosts[0])
    waiting.heliostat("cluster", "wait", "--new", "--cluster", share)
    waiting.heliostat("schedule", "pin", 6, 0, 1)
    waiting.heliostat("cluster", "wait", "--new", "--cluster", share)
    assert waiting.serving()["pins"] == 1

    # Only the switches are left to say that there has been a log.
    waiting.stop()
    for replica in range(3):
        shutil.rmtree(waiting.log_of(replica))
    waiting.copy_shares()
    for host in hosts:
        (waiting.share(host) / "new-cluster").write_text("")
    waiting.start()
    waiting.status_when(lambda status: "force-resume" in status["refusal"] and not status["missing"])
    refusal = waiting.heliostat("cluster", "wait", "--new", "--timeout-s", 3, "--cluster", share, status=1).stderr
    assert "the log is missing" in refusal


def test_it_needs_a_replicas_key(machines):
    for key in (machines.folder / "credentials").glob("controller-*.pem"):
        key.unlink()
    assert "needs a replica's own key" in machines.heliostat("cluster", "wait", "--new", status=2).stderr


def test_readyz_speaks_only_for_its_own_machine(waiting):
    assert wait_until(lambda: ask(waiting.host_of("controller:0"))) == 503
    waiting.heliostat("cluster", "wait", "--new")
    wait_until(lambda: all(ask(host) == 200 for host in waiting.hosts))
    assert [ask(waiting.hosts[0], "/metrics"), ask(waiting.hosts[0], method="POST")] == [404, 405]

    hurt = waiting.host_of("switch:6")
    switch = pids(waiting.data(hurt))["switch:6"]
    os.kill(switch, signal.SIGSTOP)
    wait_until(lambda: ask(hurt) == 503)
    wait_until(lambda: all(ask(host) == 200 for host in waiting.hosts if host != hurt))
    os.kill(switch, signal.SIGKILL)
    wait_until(lambda: ask(hurt) == 200)


def test_a_machine_is_ready_beside_a_spine_that_is_drained_and_off(machines):
    machines.start()
    machines.heliostat("cluster", "wait")
    machines.heliostat("drain", "--spine", 7)
    os.kill(pids(machines.data(machines.host_of("switch:7")))["switch:7"], signal.SIGSTOP)
    others = [host for host in machines.hosts if host != machines.host_of("switch:7")]
    machines.stop(*others, rebooted=False)
    machines.start(*others, options=["--ready-port", str(READY_PORT)])
    machines.serving()
    wait_until(lambda: all(ask(host) == 200 for host in others))


def test_a_port_that_is_taken_is_an_error(machines):
    host = machines.hosts[0]
    serve = ["cluster", "serve", "--cluster", machines.share(host), "--data", machines.data(host), "--ready-port"]
    assert "the cluster file gives port 23800 to" in machines.heliostat(*serve, 23800, status=2).stderr
    with socket.create_server((host, READY_PORT)):
        assert str(READY_PORT) in machines.heliostat(*serve, READY_PORT, status=1).stderr


def test_a_reload_before_the_program_has_been_loaded_stops_nothing(machines):
    """Bug 4263. The supervisor is held back before it runs any of our code, when the signal would kill it."""
    host = machines.hosts[0]
    machines.start(host, through=["sh", "-c", 'kill -STOP $$; exec "$@"', "sh"])
    supervisor = machines.running[host]
    os.waitid(os.P_PID, supervisor.pid, os.WSTOPPED)
    with subprocess.Popen([machines.binary, "cluster", "reload", "--data", machines.data(host)]) as reload:
        supervisor.send_signal(signal.SIGCONT)
    assert reload.returncode == 0
    wait_until(lambda: supervisor.poll() is not None or (machines.data(host) / "nodes.json").exists())
    assert supervisor.poll() is None and pids(machines.data(host))


def test_a_reload_while_the_share_is_still_being_read_stops_nothing(machines):
    host = machines.hosts[0]
    file = machines.share(host) / "fabric.toml"
    aside = file.rename(file.with_suffix(".aside"))
    os.mkfifo(file)
    machines.start(host)
    with file.open("w") as slow_disk:
        machines.running[host].send_signal(signal.SIGHUP)
        slow_disk.write(aside.read_text())
        aside.replace(file)
    wait_until(lambda: machines.running[host].poll() is not None or (machines.data(host) / "nodes.json").exists())
    assert machines.running[host].poll() is None and pids(machines.data(host))
