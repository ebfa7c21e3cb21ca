"""What `status` and `up` say is true of the cluster that runs, whatever the local files say."""

import re

import pytest


def edit(folder, key, value):
    file = folder / "fabric.toml"
    file.write_text(re.sub(f"^{key} = \\S+", f"{key} = {value}", file.read_text(), flags=re.MULTILINE))


@pytest.mark.parametrize("tors", [8, 32])
def test_up_says_why_the_replicas_cannot_start(heliostat, local, tors):
    heliostat("schedule", "pin", 6, 15, 14)
    heliostat("down")
    edit(local, "tors", tors)
    assert re.search(r"controller:\d.* for 16 ToRs", heliostat("up", status=1).stderr)
    edit(local, "tors", 16)
    heliostat("up")
    assert "1 pins" in heliostat("status").stdout
