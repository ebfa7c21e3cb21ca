"""A machine's date is set while its replica runs. libfaketime moves only the wall clock."""

import time
from datetime import datetime

import pytest
from live_support import FAKETIME, wait_until

REPLICAS = ["controller:0", "controller:1", "controller:2"]
DAY_S = 86400

pytestmark = pytest.mark.skipif(FAKETIME is None, reason="needs libfaketime")


def set_date(rig, days_ahead):
    draft = rig.folder.parent / "date.new"
    draft.write_text(f"{days_ahead * DAY_S:+}\n")
    draft.replace(rig.folder.parent / "date")


def restart_with_date(rig, monkeypatch, days_ahead):
    rig.healthy()
    rig.kill(*REPLICAS)
    set_date(rig, days_ahead)
    with monkeypatch.context() as patch:
        patch.setenv("LD_PRELOAD", str(FAKETIME))
        patch.setenv("FAKETIME_TIMESTAMP_FILE", str(rig.folder.parent / "date"))
        patch.setenv("FAKETIME_CACHE_DURATION", "1")
        patch.setenv("FAKETIME_DONT_FAKE_MONOTONIC", "1")
        for name in REPLICAS:
            rig.start(name)
    rig.healthy()


def days_ahead_of_now(unix_time_s):
    return round((unix_time_s - time.time()) / DAY_S)


def await_date(rig, days_ahead):
    def shown_by(name):
        return days_ahead_of_now(rig.curl("/v1/live", node=name).body["at_ms"] / 1000)

    wait_until(lambda: all(shown_by(name) == days_ahead for name in REPLICAS))


def test_the_history_the_log_and_the_live_figures_follow_the_date(rig, monkeypatch, capfd):
    restart_with_date(rig, monkeypatch, -1)
    set_date(rig, 0)
    await_date(rig, 0)
    rig.heliostat("schedule", "pause")
    assert days_ahead_of_now(rig.json("history")["requests"][-1]["at_ms"] / 1000) == 0
    lines = wait_until(lambda: [line for line in capfd.readouterr().err.splitlines() if "asked for" in line])
    assert days_ahead_of_now(datetime.fromisoformat(lines[0].split()[0]).timestamp()) == 0


@pytest.mark.parametrize("days_ahead", [-400, -30 * 365, 19 * 365])
def test_replicas_serve_though_their_date_is_far_off(rig, monkeypatch, days_ahead):
    restart_with_date(rig, monkeypatch, 0)
    set_date(rig, days_ahead)
    await_date(rig, days_ahead)
    rig.heliostat("schedule", "pause")
    restart_with_date(rig, monkeypatch, days_ahead)
    rig.heliostat("schedule", "resume")


def test_an_expired_certificate_is_refused(rig, monkeypatch):
    restart_with_date(rig, monkeypatch, 0)
    set_date(rig, 21 * 365)
    await_date(rig, 21 * 365)
    assert "expired" in rig.heliostat("schedule", "pause", status=1).stderr
