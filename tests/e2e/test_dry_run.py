"""Dry runs on the command line and over HTTP. tests/sim/dry_run_test.cpp compares them with real requests."""

from live_support import wait_until
from operator_support import connect, schedule


def dark(answer):
    return {(each["spine"], each["src"], each["dst"]) for each in answer["dark"]}


def test_a_dry_run_says_what_would_go_dark_and_changes_nothing(rig, heliostat, tmp_path):
    assert rig.post("/v1/schedule", schedule(connect(6, [0, 1], [2, 3]), connect(7, [0, 1]))).code == 200
    heliostat("schedule", "pin", 7, 4, 5)
    before = rig.circuits("committed"), rig.json("history")
    plan = schedule(connect(6, [0, 3]))
    (tmp_path / "plan").write_text(plan)

    def foreseen(ask):
        """A starved host may be stale for a moment, and its circuits are then rightly said to stay."""
        return wait_until(lambda: (answer := ask()).get("would_end") == "done" and answer["dark"] and answer)

    for ask in [lambda: rig.json("schedule", "apply", "plan", "--dry-run"),
                lambda: rig.post("/v1/schedule?dry_run=true", plan).body,
                lambda: rig.json("schedule", "pin", 6, 0, 3, "--dry-run"),
                lambda: rig.post("/v1/pin?spine=6&src=0&dst=3&dry_run=true").body,
                lambda: rig.json("drain", "--spine", 6, "--dry-run"),
                lambda: rig.post("/v1/drain?spine=6&dry_run=true&force=true").body]:
        answer = foreseen(ask)
        assert (dark(answer), answer["blocked"], answer["dropped_bytes"]) == ({(6, 0, 1), (6, 2, 3)}, [], 0)
    assert "nothing was changed" in heliostat("drain", "--spine", 6, "--dry-run").stdout

    assert rig.json("drain", "--spine", 7, "--dry-run", status=2)["reason"] == "pinned"
    assert rig.post("/v1/drain?spine=7&dry_run=true").code == 400
    assert rig.post("/v1/drain?spine=6&dry_run=yes").code == 400
    assert rig.post("/v1/resume?dry_run=true").code == 400
    assert (rig.circuits("committed"), rig.json("history")) == before
