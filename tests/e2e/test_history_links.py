"""Records a cluster whose replicas have bad links, or are replaced by spares, and checks the record."""

from history_support import judge, record, violations


def test_bad_links_and_spares_break_no_promise(binary, tmp_path):
    recorded = record(binary, tmp_path / "out", "--with", "links", "spares", "--round-seconds", 25)
    verdicts = judge(recorded, "--untimed")
    assert violations(verdicts) == {}
    assert verdicts["schedules_kept"]["cases"] and verdicts["membership_kept"]["cases"]
    assert "takes the place of replica" in (tmp_path / "out/nodes.log").read_text()
