"""A backup from before a growth comes back into a lost log."""

import subprocess

import pytest
from operator_support import Rig
from test_backups import lose_every_log

SPINES = "static.spines = 2\nrotor.spines = 0\ndemand_aware.spines = 2\nconsensus.replicas = 3\n"


class BackupIsRefused(Exception):
    pass


@pytest.mark.xfail(strict=True, raises=BackupIsRefused,
                   reason="bug 3070: beside an absent rack, a backup whose drains a growth made unsafe is refused")
def test_outgrown_drains_do_not_refuse_a_backup_beside_an_absent_rack(heliostat, binary, tmp_path):
    (tmp_path / "f.toml").write_text("tors = 16\n" + SPINES)
    (tmp_path / "larger.toml").write_text("tors = 18\n" + SPINES)
    (tmp_path / "absent.toml").write_text("tors = 18\nabsent_tors = [[17, 17]]\n" + SPINES)
    heliostat("up", "--fabric", "f.toml", "--tor-hosts", 2)
    rig = Rig(heliostat, binary, tmp_path / "heliostat-cluster")
    try:
        heliostat("schedule", "pin", 2, 0, 1)
        for tor in 4, 6:
            heliostat("drain", "--tor", tor)
        heliostat("backup", "b")
        for tor in 4, 6:
            heliostat("undrain", "--tor", tor)
        heliostat("fabric", "apply", "larger.toml")
        heliostat("down")
        heliostat("up")
        heliostat("drain", "--tor", 17)
        heliostat("fabric", "apply", "absent.toml")
        heliostat("down")
        heliostat("up", "--no-restart")
        rig = Rig(heliostat, binary, rig.folder)
        lose_every_log(rig)
        done = subprocess.run([binary, "restore", "b"], cwd=tmp_path, capture_output=True, text=True, timeout=300)
        if "no static or rotor path" in done.stderr:
            raise BackupIsRefused(done.stderr)
        heliostat("replica", "clear-halt")
        assert rig.circuits("pins") == {(2, 0, 1)}
    finally:
        rig.close()
        heliostat("down")
