"""A process that stalls for less than a lease costs time and no bytes, while a link that is cut still loses them."""

import json
import random

import pytest

pytestmark = pytest.mark.offline

TORS = 64
HOSTS = [f"tor:{tor}" for tor in range(0, TORS, 16)]
SWITCHES = [f"switch:{spine}" for spine in range(64)]
GBPS = 3000  # From each ToR to all others. That needs most of its static and rotor links.
LENGTH_MS = 1500


@pytest.fixture
def dropped(heliostat, tmp_path):
    """Rehearses the faults, and returns the drops by cause, in milliseconds of one host's traffic."""

    def run(faults):
        per_ms = GBPS * 10**6 // 8
        size, length_us = per_ms * LENGTH_MS, LENGTH_MS * 1000
        rows = "".join(f"0,{tor},*,{size},{length_us}\n" for tor in range(TORS))
        hot = "".join(f"0,{tor},{(tor + 17) % TORS},{size // 20},{length_us}\n" for tor in range(TORS))
        (tmp_path / "t.csv").write_text("start_us,src,dst,bytes,duration_us\n" + rows + hot)
        entry = '[[fault]]\nat_ms = {}\naction = "{}"\ntarget = "{}"\n'
        (tmp_path / "faults.toml").write_text("".join(entry.format(*fault) for fault in sorted(faults)))
        heliostat("rehearse", "--trace", "t.csv", "--tors", TORS, "--faults", "faults.toml", "--out", "r")
        counts = json.loads((tmp_path / "r/summary.json").read_text())["bytes"]
        assert counts["accepted"] == counts["delivered"] + sum(counts["dropped"].values())
        return {cause: count / (per_ms * TORS // len(HOSTS)) for cause, count in counts["dropped"].items() if count}

    return run


def repeated_stalls(targets, seed):
    rng, faults = random.Random(seed), []
    for target in targets:
        at = rng.randint(100, 200)
        while (end := at + rng.randint(50, 600)) < LENGTH_MS:
            faults += [(at, "pause", target), (end, "resume", target)]
            at = end + rng.randint(100, 400)
    return faults


@pytest.mark.parametrize("seed", [1, 2])
def test_hosts_that_keep_stalling_lose_nothing(dropped, seed):
    """Bug 4701."""
    assert dropped(repeated_stalls(HOSTS, seed)) == {}


def test_traffic_that_needs_the_stalled_switches_waits_for_them(dropped):
    """Bug 4702."""
    stalled = SWITCHES[1::3]
    assert dropped([(at, action, each) for each in stalled for at, action in [(200, "pause"), (800, "resume")]]) == {}


@pytest.mark.parametrize("victim", ["switch:12", "switch:30"])
def test_a_switch_that_stops_as_a_wait_ends_does_not_take_all_that_waited(dropped, victim):
    """Bug 4922. The others' links close at 1,200 ms, before anyone has noticed the victim's silence."""
    stalled = [(200, "pause", each) for each in SWITCHES[1::3]]
    without = dropped(stalled)["switch_down"]
    lost = dropped([*stalled, (1100, "pause", victim), (1450, "kill", victim)])["switch_down"]
    link_ms = (lost - without) * GBPS / len(HOSTS) / 100
    assert link_ms < 800


def test_a_host_that_is_cut_off_loses_all_that_it_sends_and_is_sent(dropped):
    lost = dropped([(200, "isolate", "tor:16"), (800, "heal", "tor:16")])
    assert lost["buffer_overflow"] > 300
    assert sum(lost.values()) > 1.4 * 600


def test_switches_that_stay_silent_cost_what_they_would_have_carried(dropped):
    assert dropped([(200, "pause", each) for each in SWITCHES[1::3]])["buffer_overflow"] > 300
