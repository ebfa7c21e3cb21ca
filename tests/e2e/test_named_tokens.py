"""A named token is judged by the keyring, and only by a replica that has it."""

import shutil

from live_support import wait_until


def test_demand_does_not_fall_back_on_the_folders_key(heliostat, rig):
    heliostat("credential", "issue", "slurm", "--kind", "scheduler", "--out", "slurm.token")
    heliostat("credential", "issue", "ana", "--kind", "viewer", "--out", "ana.token")
    heliostat("demand", "--token-file", "ana.token")
    assert "no permission" in heliostat("demand", "--token-file", "slurm.token", status=2).stderr
    heliostat("credential", "revoke", "ana")
    assert "revoked" in heliostat("demand", "--token-file", "ana.token", status=1).stderr


def test_a_replica_that_has_lost_its_disk_calls_no_token_wrong(heliostat, rig):
    heliostat("credential", "issue", "ana", "--kind", "viewer", "--out", "ana.token")
    shutil.copy(rig.folder.parent / "ana.token", rig.folder / "credentials")
    (rig.folder / "credentials/nobody.token").write_text("0123456789abcdef" * 4)

    def code(holder):
        return rig.curl("/v1/history", holder=holder).code

    others = [name for name in rig.pids if name != "controller:0"]
    rig.kill(*rig.pids)
    shutil.rmtree(rig.folder / "data/controller-0")
    rig.start("controller:0")
    assert wait_until(lambda: code("ana")) == 503
    assert code(None) == 401
    for name in others:
        rig.start(name)
    assert wait_until(lambda: (answer := code("ana")) not in (429, 503) and answer) == 200
    wait_until(lambda: code("nobody") == 401)
