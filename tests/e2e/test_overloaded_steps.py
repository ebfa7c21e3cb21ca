"""A step displaces a relaying circuit on a fabric that drops anyway."""

import pytest
from jobs_support import rows_of
from test_drain_peaks import rehearse  # noqa: F401
from test_trials import fabric_of, steady

pytestmark = pytest.mark.offline

STEP = '{"version": 1}\n{"at_us": 1500000, "spine": 2, "connect": [[4, 2]]}\n'


def test_a_step_that_lowers_the_drops_goes_ahead(heliostat, rehearse, tmp_path):  # noqa: F811
    rehearse(*steady([(2, "*", 160), (5, "*", 220), (0, "*", 360), (7, 5, 80)]), fabric=fabric_of(8, 2, 0, 2))
    (tmp_path / "step").write_text(STEP)
    heliostat("rehearse", "--fabric", "fabric", "--trace", "trace", "--schedule", "step", "--policy", "adaptive",
              "--out", "s")
    (up_us,) = [int(row["up_us"]) for row in rows_of(tmp_path / "s" / "circuits.csv")
                if (row["spine"], row["src"], row["dst"]) == ("2", "4", "2")]
    assert up_us < 9_000_000
