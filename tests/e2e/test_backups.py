"""What `backup` may replace, and what `restore` brings back, on a running cluster."""

import shutil
import stat

from live_support import wait_until

REPLICAS = [f"controller:{index}" for index in range(3)]


def lose_every_log(rig):
    """Ends with a new log, which has halted."""
    rig.cut_power(*REPLICAS)
    for replica in REPLICAS:
        shutil.rmtree(rig.folder / "data" / replica.replace(":", "-"))
        rig.start(replica)
    rig.status_when(lambda status: "force-resume" in status["refusal"] and not status["missing"])
    rig.heliostat("replica", "force-resume")
    rig.status_when(lambda status: "halted" in status["refusal"])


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


def test_an_emptied_cluster_does_not_replace_its_backup(rig, tmp_path):
    rig.heliostat("schedule", "pin", 6, 0, 1)
    rig.heliostat("backup", "nightly")
    good = (tmp_path / "nightly").read_bytes()
    lose_every_log(rig)
    assert "halted" in rig.heliostat("backup", "nightly", status=1).stderr
    assert rig.curl("/v1/backup").code == 503
    rig.heliostat("replica", "clear-halt")
    assert "schedule pin 6 0 1" in rig.heliostat("backup", "nightly", status=2).stderr
    assert (tmp_path / "nightly").read_bytes() == good

    rig.heliostat("restore", "nightly", "--undo-later")
    rig.heliostat("backup", "nightly")
    assert rig.circuits("pins") == {(6, 0, 1)} and (tmp_path / "nightly").read_bytes() != good


def test_another_clusters_backup_is_refused_and_never_brings_its_credentials(rig, heliostat):
    heliostat("up", "--fabric", "f.toml", "--cluster", "test")
    try:
        heliostat("schedule", "pin", 6, 0, 1, "--cluster", "test")
        heliostat("credential", "rotate", "operator", "--out", "test.token", "--cluster", "test")
        heliostat("backup", "saved", "--token-file", "test.token", "--cluster", "test")
    finally:
        heliostat("down", "--cluster", "test")
    assert "another cluster" in heliostat("restore", "saved", "--undo-later", status=2).stderr
    assert "another cluster" in heliostat("backup", "saved", status=2).stderr
    assert rig.circuits("pins") == set()

    assert "own credentials" in heliostat("restore", "saved", "--other-cluster").stdout
    assert rig.curl("/v1/restore?other_cluster=true&undo_later=true", "--data-binary", "@saved").code == 200
    assert rig.circuits("pins") == {(6, 0, 1)}
    heliostat("schedule", "pause")
    heliostat("schedule", "pause", "--token-file", "test.token", status=1)


def test_a_token_that_was_revoked_after_the_backup_stays_revoked_when_every_log_is_lost(rig, heliostat):
    for name in ["ana", "bob"]:
        heliostat("credential", "issue", name, "--out", rig.folder / "credentials" / f"{name}.token")
    heliostat("backup", "saved")
    wait_until(lambda: rig.curl("/metrics", node="switch:6", holder="bob").code == 200)
    heliostat("credential", "revoke", "bob")
    wait_until(lambda: rig.curl("/metrics", node="switch:6", holder="bob").code == 401)
    lose_every_log(rig)
    heliostat("restore", "saved")
    heliostat("replica", "clear-halt")
    heliostat("schedule", "pause", "--token-file", rig.folder / "credentials" / "ana.token")
    heliostat("schedule", "resume", "--token-file", rig.folder / "credentials" / "bob.token", status=1)
    assert "bob" not in [each["name"] for each in rig.json("credential", "list")["credentials"]]


def test_a_clone_takes_a_backup_from_before_any_request(heliostat, local):
    heliostat("backup", "first")
    heliostat("down")
    heliostat("cluster", "clone", "clone", "--replicas", 5)
    heliostat("up", "--cluster", "clone")
    try:
        heliostat("restore", "first", "--cluster", "clone")
    finally:
        heliostat("down", "--cluster", "clone")


def test_a_name_that_only_a_lost_log_revoked_does_not_come_back_with_an_older_backup(rig):
    for name in ["ana", "bo"]:
        rig.heliostat("credential", "issue", name, "--out", f"{name}.token")
    rig.heliostat("backup", "first.backup")
    lose_every_log(rig)
    rig.heliostat("replica", "clear-halt")
    rig.heliostat("credential", "issue", "ana", "--out", "second.token")
    rig.heliostat("credential", "revoke", "ana")
    lose_every_log(rig)
    assert "tokens of ana are revoked" in rig.heliostat("restore", "first.backup").stdout
    rig.heliostat("history", "--token-file", "ana.token", status=1)
    rig.heliostat("history", "--token-file", "bo.token")
