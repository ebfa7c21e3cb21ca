"""Records clients of a cluster whose ports flap and lose packets. Shows that each check of that can fail."""

import pytest
from history_support import catches, judge, tool, unexercised, update, violations

pytestmark = [pytest.mark.offline, pytest.mark.cores(8)]


@pytest.fixture(scope="module")
def recorded(binary, tmp_path_factory):
    out = tmp_path_factory.mktemp("ports") / "out"
    done = tool("ports", "--binary", binary, "--out", out, "--tors", 16, "--round-seconds", 8)
    assert done.returncode == 0, done.stderr
    return out / "history.jsonl"


@pytest.mark.live
def test_bad_ports_break_no_promise(recorded):
    verdicts = judge(recorded, "--untimed")
    assert violations(verdicts) == {}
    assert not unexercised(verdicts, "schedules_kept pins_kept optics_follow probes_arrive bytes_balance".split())
    assert recorded.with_name("nodes.log").read_text().count("transmits to has failed") >= 3


def keep_using(forgery):
    rows = [dict(spine=port["spine"], src=port["tor"], dst=0, up_us=0, down_us=10**8)
            for port in forgery.of("bad port")]
    update(forgery.of("replay"), circuits=rows, start=forgery.of("bad port")[0]["start"])


def darken_sound_ports(forgery):
    update(forgery.of("bad port"), start=0)
    update(forgery.spines("lit"), lit=[])


@pytest.mark.parametrize("check, forge", [
    ("bad_ports_set_aside", keep_using),
    ("bad_ports_named", lambda forgery: update(forgery.replies("status"), circuit_limits=[])),
    ("bad_ports_named", lambda forgery: update(forgery.of("metrics"), values={})),
    ("optics_follow", darken_sound_ports),
])
def test_a_forged_history_is_caught(tmp_path, check, forge):
    assert catches("ports", tmp_path, forge, check)
