"""Rehearsals with optics that fail."""

from live_support import kept_promises


def test_every_need_is_met_while_ports_keep_failing(heliostat, tmp_path):
    (tmp_path / "f.toml").write_text("tors = 64\n[demand_aware]\nport_failure_period_ms = 50\nport_repair_ms = 60000\n")
    heliostat("trace", "generate", "drift", "--tors", 64, "--seconds", 1, "--load", 0.5, "--out", "t.csv")
    heliostat("rehearse", "--trace", "t.csv", "--fabric", "f.toml", "--out", "r")
    summary = kept_promises(tmp_path / "r")
    assert summary["score"]["never_met"] == 0
    assert [cause for cause, lost in summary["bytes"]["dropped"].items() if lost] == ["switch_down"]
