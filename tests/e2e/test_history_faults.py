"""How the checker of histories reads faults that overlap on one node."""

import json
import sys
from pathlib import Path

import pytest

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from tests.history.checker.history import History  # noqa: E402

NODE = "controller:0"


def history_of(tmp_path, actions):
    """One action each second from second 1, on the only voter."""
    events = [{"type": "setup", "version": 1, "voters": [NODE], "start": 0, "end": 10}]
    for second, action in enumerate(actions.split(), 1):
        events.append({"type": "fault", "action": action, "nodes": [NODE], "start": second, "end": second})
    (tmp_path / "history.jsonl").write_text("".join(json.dumps(event) + "\n" for event in events))
    return History([tmp_path / "history.jsonl"])


@pytest.mark.parametrize(
    "actions",
    [
        "kill restart",
        "kill isolate restart heal",
        "kill isolate heal restart",
        "isolate kill restart heal",
        "isolate isolate heal",
        "pause isolate resume heal",
        "pause kill restart",
    ],
)
def test_a_node_is_out_until_its_last_break_is_mended(tmp_path, actions):
    history = history_of(tmp_path, actions)
    back = len(actions.split())
    assert history.without_majority() == [(1, back)]
    assert history.calm() == [(back, 10)]


def test_a_restart_that_was_left_out_is_an_error(tmp_path):
    with pytest.raises(ValueError, match="history.jsonl:5: controller:0 is killed again"):
        history_of(tmp_path, "kill isolate heal kill restart")
