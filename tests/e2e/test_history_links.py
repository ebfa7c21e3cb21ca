"""Records a cluster whose replicas have bad links, or are replaced by spares, and checks the record."""

import random
import sys

import pytest
from history_support import RESERVATION_CHECKS, ROOT, catches, judge, record, unexercised, update, violations
from live_support import kept_promises

sys.path.insert(0, str(ROOT))
from tests.history.recorder import processes, traffic  # noqa: E402
from tests.history.recorder.log import Log  # noqa: E402

pytestmark = [pytest.mark.offline, pytest.mark.cores(8)]


@pytest.fixture(scope="module")
def recorded(binary, tmp_path_factory):
    out = tmp_path_factory.mktemp("links") / "out"
    return record(binary, out, "--with", "links", "spares", "reservations", "--round-seconds", 25)


@pytest.mark.live
def test_bad_links_and_spares_break_no_promise(recorded):
    verdicts = judge(recorded, "--untimed")
    assert violations(verdicts) == {}
    assert verdicts["schedules_kept"]["cases"] and verdicts["membership_kept"]["cases"]
    assert unexercised(verdicts, RESERVATION_CHECKS & verdicts.keys()) == set()
    assert "takes the place of replica" in recorded.with_name("nodes.log").read_text()


def lose_reservations(forgery):
    update(forgery.of("reserve"), reply={"outcome": "done"}, priority=0)
    update(forgery.of("reservations"), standing=[])
    update(forgery.spines("committed"), committed=[])


def keep_everything(forgery):
    # A calm is counted only from the end of some fault.
    blink = {**forgery.of("setup")[0], "type": "fault", "nodes": ["collector:0"]}
    forgery.events += [{**blink, "action": "pause"}, {**blink, "action": "resume"}]
    update(forgery.of("reserve"), reply={"outcome": "done"})
    update(forgery.of("reserve")[:1], reply={"outcome": "refused"})
    update(forgery.of("reservations"), standing=[asked["job"] for asked in forgery.of("reserve")])
    update(forgery.replies("status"), drains=[{"spine": 6, "tor": None, "done": False, "safe": False}])


def short_change(forgery):
    update(forgery.of("reservations"), pairs=[{"src": 0, "dst": 1, "gbps": 150, "spines": [6]}])


def foresee_nothing(forgery):
    """The wiring never changes, and every dry run wants a port of it."""
    keep_everything(forgery)
    update(forgery.known_shows(), epoch=1)
    update(forgery.spines("committed"), committed=[[0, 1]], lit=[[0, 1]])
    update(forgery.of("dry run"), reply={"would_end": "done", "dark": []})


def never_hand_over(forgery):
    update(forgery.of("links"), replicas=["controller:0"], end=0)
    update(forgery.replies("status"), leader=0)


@pytest.mark.parametrize("forge, checks", [
    (never_hand_over, {"badly_linked_leaders_yield"}),
    (lambda forgery: update(forgery.replies("status"), trouble_kinds=[]), {"distant_replicas_serve"}),
    (short_change, {"reservations_whole"}),
    (foresee_nothing, {"dry_runs_name_the_dark"}),
    (lose_reservations, {"reservations_kept", "reserved_circuits_stay"}),
    (keep_everything, {"reservations_only_granted", "reservations_end", "dry_runs_drain_nothing"}),
])
def test_a_forged_history_is_caught(tmp_path, forge, checks):
    assert catches("links", tmp_path, forge, *checks)


@pytest.mark.live
def test_ports_that_flap_or_lose_packets_break_no_promise(heliostat, tmp_path):
    (tmp_path / "f.toml").write_text(processes.FABRIC.format(tors=16))
    offered = sum(row[3] for row in traffic.write_trace(tmp_path / "t.csv", random.Random(1), 16, 4))
    flaps = "times = 12\nevery_ms = 250"
    faults = [(100, "kill", "port:6:0", flaps), (200, "restart", "port:6:0", flaps), (1500, "kill", "leader", "")]
    faults += [(0, "lose-packets", f"port:{spine}:5", "percent = 5") for spine in (6, 7, 8)]
    (tmp_path / "faults.toml").write_text("".join(
        '[[fault]]\nat_ms = {}\naction = "{}"\ntarget = "{}"\n{}\n'.format(*fault) for fault in faults))
    heliostat("run", "--trace", "t.csv", "--fabric", "f.toml", "--faults", "faults.toml", "--out", "r")
    summary = kept_promises(tmp_path / "r")
    assert summary["bytes"]["dropped"]["link_lost"]

    log = Log(tmp_path / "history.jsonl")
    log.add("setup", 0, version=1, tors=16, hosts=1, dark_us=10_000, voters=[], policy="adaptive", spines={})
    results = traffic.read_results(tmp_path / "r")
    log.add("replay", 1, 5, seconds=4, offered_bytes=offered, hot=[], code=0, reply=summary, error="", **results)
    log.close()
    verdicts = judge(tmp_path / "history.jsonl", "--untimed")
    for name in ("no_dark_packets", "ports_never_shared", "only_committed_circuits", "bytes_balance"):
        assert verdicts[name]["cases"] and not verdicts[name]["violations"]
