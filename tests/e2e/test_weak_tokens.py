"""Commands that are given a token which allows too little."""

import pytest

MAKING = {"scheduler": ["issue", "weak", "--kind", "scheduler"], "feeder": ["rotate", "feeder"],
          "viewer": ["issue", "weak", "--kind", "viewer"]}
READS = ["status", "status --json", "cluster wait", "explain 0 1", "schedule show", "history", "credential list",
         "cluster gather t.csv --at 1 --out r"]
CHANGES = ["cluster restart", "ping 0 9 --timeout-ms 100", "drain --spine 6", "schedule pause", "backup b",
           "replica add 3", "replay t.csv --out r"]


@pytest.mark.parametrize("kind", MAKING)
def test_the_token_is_named_and_no_process_is_blamed(rig, kind):
    rig.healthy()
    rig.heliostat("credential", *MAKING[kind], "--out", "weak.token")
    commands = CHANGES if kind == "viewer" else READS + CHANGES
    # A replica says what a token is by itself, so the answer is the same without a leader.
    for dead in [[], ["controller:1", "controller:2"]]:
        rig.kill(*dead)
        for command in commands + ([] if kind == "scheduler" else ["notices ready --job a"]):
            done = rig.heliostat(*command.split(), "--token-file", "weak.token", status=2)
            assert f"a {kind}'s token has no permission" in done.stderr and not done.stdout, command
