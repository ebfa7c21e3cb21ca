"""What `backup` may replace, and what `restore` brings back, on a running cluster."""

import stat


def test_a_backup_goes_where_a_link_points_and_keeps_the_files_mode(rig, tmp_path):
    (tmp_path / "vault").mkdir()
    link, target = tmp_path / "latest", tmp_path / "vault" / "saved"
    link.symlink_to("vault/saved")
    rig.heliostat("backup", "latest")
    assert link.is_symlink() and stat.S_IMODE(target.stat().st_mode) == 0o600

    target.chmod(0o640)
    rig.heliostat("schedule", "pin", 6, 0, 1)
    rig.heliostat("backup", "latest")
    assert link.is_symlink() and stat.S_IMODE(target.stat().st_mode) == 0o640
    rig.heliostat("restore", target)
    assert rig.circuits("pins") == {(6, 0, 1)}

    target.chmod(0o400)
    assert "read-only" in rig.heliostat("backup", "latest", status=1).stderr
    (tmp_path / "loop").symlink_to("loop")
    rig.heliostat("backup", "loop", status=1)
    assert (tmp_path / "loop").is_symlink() and list(target.parent.iterdir()) == [target]


def test_a_new_token_and_an_earlier_fabric_go_where_their_links_point(rig, tmp_path):
    token, before = rig.folder / "credentials" / "scheduler.token", rig.folder / "fabric.toml.before"
    old_token, old_fabric = token.read_text(), (rig.folder / "fabric.toml").read_text()
    token.symlink_to(token.rename(tmp_path / "shared.token"))
    before.symlink_to(tmp_path / "earlier.toml")
    rig.heliostat("notices", "token", "--replace")
    assert token.is_symlink() and (tmp_path / "shared.token").read_text() != old_token

    (tmp_path / "next.toml").write_text((tmp_path / "f.toml").read_text() + '[planner]\npolicy = "greedy"\n')
    rig.heliostat("fabric", "apply", "next.toml")
    assert before.is_symlink() and (tmp_path / "earlier.toml").read_text() == old_fabric
