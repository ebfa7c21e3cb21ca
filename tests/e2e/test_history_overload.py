"""Records a cluster whose leader cannot plan as fast as demand changes. Shows that each check of that can fail."""

import pytest
from history_support import OVERLOAD_CHECKS, catches, judge, record, update, violations

pytestmark = [pytest.mark.offline, pytest.mark.cores(8)]


@pytest.fixture(scope="module")
def recorded(binary, tmp_path_factory):
    out = tmp_path_factory.mktemp("overload") / "out"
    return record(binary, out, "--with", "overload", "--episodes", "overload", "--round-seconds", 18)


@pytest.mark.live
def test_overload_shows_in_status_and_breaks_no_promise(recorded):
    verdicts = judge(recorded, "--untimed")
    assert violations(verdicts) == {}
    assert verdicts["overload_shown"]["cases"]


def overload_throughout(forgery):
    end = forgery.events[-1]["end"]
    update(forgery.of("overload") + forgery.of("replay"), start=0, end=end, seconds=end)


def never_tell(forgery):
    overload_throughout(forgery)
    update(forgery.replies("status"), term=1, trouble_kinds=[])


def tell_at_last(forgery):
    never_tell(forgery)
    update(forgery.replies("status")[-1:], healthy=False, trouble_kinds=["overloaded"])


def always_tell(forgery):
    update(forgery.replies("status"), healthy=False, trouble_kinds=["overloaded"])


def keep_electing(forgery):
    overload_throughout(forgery)
    for term, status in enumerate(forgery.replies("status"), 1):
        status["term"] = term


FORGERIES = {"overload_shown": never_tell, "overload_shown_soon": tell_at_last,
             "overload_passes": always_tell, "overload_keeps_leader": keep_electing}


@pytest.mark.parametrize("check", sorted(OVERLOAD_CHECKS))
def test_a_forged_history_is_caught(tmp_path, check):
    assert catches("overload", tmp_path, FORGERIES[check], check)
