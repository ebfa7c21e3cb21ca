"""A backup from before a growth comes back into a lost log."""

from live_support import SMALL_FABRIC
from operator_support import Rig
from test_backups import lose_every_log

SPINES = "static.spines = 2\nrotor.spines = 0\ndemand_aware.spines = 2\nconsensus.replicas = 3\n"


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
        done = heliostat("restore", "b")
        notes = done.stdout + done.stderr
        assert "no path: ToR 4, ToR 6" in notes and "later changes" not in notes
        heliostat("replica", "clear-halt")
        assert rig.circuits("pins") == {(2, 0, 1)}
    finally:
        rig.close()
        heliostat("down")


def test_a_growth_drains_the_absent_racks_that_it_adds_and_only_once(heliostat, binary, local, tmp_path):
    def drained():
        return [each["tor"] for each in Rig(heliostat, binary, local).healthy()["drains"]]

    (tmp_path / "next.toml").write_text("absent_tors = [[22, 23]]" + SMALL_FABRIC.replace("tors = 16", "tors = 24"))
    heliostat("fabric", "apply", "next.toml")
    assert drained() == [22, 23]
    heliostat("undrain", "--tor", 22)
    heliostat("down")
    heliostat("up")
    assert drained() == [23]


def test_a_drain_must_fit_the_absent_racks_of_a_growth(heliostat, start, tmp_path):
    rig = start("tors = 16\n" + SPINES, "--tor-hosts", 2)
    (tmp_path / "larger.toml").write_text("tors = 18\nabsent_tors = [[17, 17]]\n" + SPINES)
    heliostat("drain", "--tor", 1)
    assert "30 pairs" in rig.curl("/v1/fabric", "--data-binary", "@larger.toml").body["text"]
    heliostat("undrain", "--tor", 1)
    assert rig.curl("/v1/fabric", "--data-binary", "@larger.toml").body["outcome"] == "done"
    assert "30 pairs" in heliostat("drain", "--tor", 1, status=2).stderr
