"""The history checker's verdicts on notices and guesses, for short histories that are written out."""

import json

import pytest

from tests.history.checker.hints import guesses_spare_traffic, notices_kept
from tests.history.checker.history import History

pytestmark = pytest.mark.offline

START = 1000
SETUP = {"type": "setup", "start": 0, "end": 0, "version": 1, "tors": 4, "hosts": 2, "voters": ["controller:0"]}
KILL = {"type": "fault", "start": 12, "end": 13, "action": "kill", "nodes": ["controller:0"]}


def call(verb, start, rows=0, outcome="done", ahead=None, **query):
    return {"type": "notices", "start": start, "end": start + 1, "verb": verb, "job": "a",
            "rows": [[10**9, 0, 1, 1, 1]] * rows, "reply": {"outcome": outcome, "notices_ahead": ahead}, **query}


def verdicts(tmp_path, check, events):
    (tmp_path / "history.jsonl").write_text("".join(json.dumps(event) + "\n" for event in [SETUP, *events]))
    return [verdict is None for verdict in check(History([tmp_path / "history.jsonl"]))]


@pytest.mark.parametrize("calls, counts", [
    ([call("send", 10, 3, request_id=1), call("send", 12, 3, request_id=1)], {3}),
    ([call("send", 10, 3), call("withdraw", 12), call("send", 14, 2)], {2}),
    ([call("send", 10, 3), call("send", 12, 2, replace="true")], {2}),
    ([call("send", 10, 3), call("withdraw", 10.5)], {0, 3}),
    ([call("send", 10, 3), call("send", 12, 2, "unknown", replace="true")], {2, 3}),
    ([call("send", 10, 3), KILL], {3}),
])
def test_only_counts_that_the_calls_allow_pass(tmp_path, calls, counts):
    reads = [call("ready", 20 + ahead, ahead=ahead) for ahead in range(7)]
    assert verdicts(tmp_path, notices_kept, calls + reads) == [ahead in counts for ahead in range(7)]


@pytest.mark.parametrize("drift_ppm, hot_from_us, sound", [
    (9900, 20_000_000, False),
    (9900, 19_750_000, True),  # By the recorder's clock it would still be busy.
    (-9900, 19_600_000, False),
    (-9900, 19_850_000, True),  # By the recorder's clock it would have begun.
])
def test_a_guess_is_judged_by_the_senders_clock(tmp_path, drift_ppm, hot_from_us, sound):
    released_us = round(20_000_000 * (1 + drift_ppm / 1e6)) + 1000
    replay = {"type": "replay", "start": START, "end": START + 30, "seconds": 25, "lead_s": 1.5,
              "reply": {"clock_error_us": 2_000_000}, "hot": [[hot_from_us, 0, 1, 1, 300_000]],
              "circuits": [{"spine": 0, "src": 0, "dst": 1, "up_us": 0, "down_us": released_us}],
              "stages": [{"at_us": 0, "spine": 0, "connect": [[0, 1]]},
                         {"at_us": 20_000_000, "spine": 0, "connect": [[0, 2]]}]}
    lie = {**call("send", START + 19.95), "end": START + 19.96, "rows": [[60_000, 0, 2, 1, 1]]}
    clock = {"type": "clock", "start": 0, "end": 0, "node": "tor:0", "drift_ppm": drift_ppm}
    assert verdicts(tmp_path, guesses_spare_traffic, [clock, replay, lie]) == [sound]


@pytest.mark.parametrize("busy", [(0, 1), (1, 0)])
def test_a_guess_spares_both_directions_of_a_duplex_link(tmp_path, monkeypatch, busy):
    monkeypatch.setitem(SETUP, "duplex", True)
    replay = {"type": "replay", "start": START, "end": START + 30, "seconds": 25,
              "reply": {"clock_error_us": 0}, "hot": [[19_800_000, *busy, 1, 300_000]],
              "circuits": [{"spine": 0, "src": busy[0], "dst": busy[1], "up_us": 0, "down_us": 20_001_000}],
              "stages": [{"at_us": 0, "spine": 0, "connect": [[0, 1], [1, 0]]},
                         {"at_us": 20_000_000, "spine": 0, "connect": [[0, 2], [2, 0]]}]}
    lie = {**call("send", START + 19.95), "rows": [[60_000, 0, 2, 1, 1]]}
    assert not all(verdicts(tmp_path, guesses_spare_traffic, [replay, lie]))
