"""Commands that are given a token which may not view."""

import subprocess

import pytest


class ProcessesBlamed(AssertionError):
    pass


@pytest.mark.xfail(reason="bug 423: the token's kind goes unchecked", strict=True, raises=ProcessesBlamed)
@pytest.mark.parametrize(
    ("making", "command"),
    [
        (["issue", "weak", "--kind", "scheduler"], ["cluster", "wait", "--timeout-s", "1"]),
        (["rotate", "feeder"], ["status"]),
    ],
    ids=["scheduler", "feeder"],
)
def test_no_process_is_blamed_for_a_token_that_may_not_view(rig, binary, tmp_path, making, command):
    rig.healthy()
    rig.heliostat("credential", *making, "--out", "weak.token")
    done = subprocess.run(
        [binary, *command, "--token-file", "weak.token"], cwd=tmp_path, capture_output=True, text=True, timeout=60
    )
    if done.returncode == 1:
        raise ProcessesBlamed(done.stderr)
    assert done.returncode == 2 and "token has no permission" in done.stderr
