"""A live run has the same pairs.csv as a rehearsal."""

import pytest

from jobs_support import rows_of
from live_support import SMALL_FABRIC
from pairs_support import pairs_that_add_up, stream, write_trace


def test_each_replay_has_its_own_pairs_with_their_paths_and_drops(rig, heliostat, tmp_path):
    for src in 0, 8:
        write_trace(tmp_path, [stream(src, 1, 90, ms=1500), stream(2, 3, 1, ms=200), (0, 4, 5, 10**8, 0),
                               stream(6, 7, 4000, start_ms=1000, ms=500)])
        heliostat("replay", "t.csv", "--out", "r")
        pairs = pairs_that_add_up(tmp_path / "r", rows_of(tmp_path / "t.csv"))
        assert set(pairs) == {(str(src), "1"), ("2", "3"), ("4", "5"), ("6", "7")}
        assert pairs[str(src), "1"]["circuit"] > 0
        assert pairs["2", "3"]["delivered"] == pairs["2", "3"]["offered"]
        assert pairs["4", "5"]["delivered"] == 10**8 and pairs["4", "5"]["max_completion_us"] > 0
        assert pairs["6", "7"]["dropped"] > 0.75 * pairs["6", "7"]["offered"]  # Its eight links take 800 Gb/s.
        assert pairs["6", "7"]["mean_queueing_us"] > pairs["2", "3"]["mean_queueing_us"]


def test_a_host_that_is_killed_has_told_of_what_it_sent(heliostat, tmp_path):
    write_trace(tmp_path, [stream(0, 1, 5, ms=1500), stream(2, 15, 100, ms=1500), stream(15, 3, 100, ms=1500)])
    (tmp_path / "f.toml").write_text(SMALL_FABRIC)
    (tmp_path / "faults.toml").write_text('[[fault]]\nat_ms = 1300\naction = "kill"\ntarget = "tor:15"\n')
    heliostat("run", "--trace", "t.csv", "--fabric", "f.toml", "--faults", "faults.toml", "--out", "r")
    pairs = pairs_that_add_up(tmp_path / "r", rows_of(tmp_path / "t.csv"))
    assert pairs["0", "1"]["delivered"] == pytest.approx(pairs["0", "1"]["offered"], rel=0.05)
    assert pairs["2", "15"]["dropped"] > 0
    assert pairs["15", "3"]["delivered"] > 0
