"""Records a real cluster under faults, checks the record, and shows that each check can fail."""

import pytest
from history_support import (
    EXTRA_CHECKS, LINK_CHECKS, MAINTENANCE_CHECKS, OVERLOAD_CHECKS, RESERVATION_CHECKS,
    catches, judge, judge_stored, record, update, violations
)

pytestmark = [pytest.mark.offline, pytest.mark.cores(8)]

EPISODES = (
    "leader_mid_rollout majority paused_leader lost_disks_behind_cut_off_leader "
    "spine host restart_all_replicas replace_replica full_disk majority_returns power_cut stalls"
).split()
ELSEWHERE = EXTRA_CHECKS | LINK_CHECKS | MAINTENANCE_CHECKS | OVERLOAD_CHECKS | RESERVATION_CHECKS
CIRCUIT_BYTES = 'delivered_bytes_total{path="circuit"}'


@pytest.fixture(scope="module")
def recorded(binary, tmp_path_factory):
    return record(binary, tmp_path_factory.mktemp("history") / "out", "--round-seconds", 25, "--episodes", *EPISODES)


@pytest.mark.live
def test_a_cluster_under_faults_keeps_every_promise(recorded):
    verdicts = judge(recorded, "--untimed")
    assert violations(verdicts) == {}
    assert {name for name, verdict in verdicts.items() if not verdict["cases"]} - ELSEWHERE == {"resources_flat"}


def count_up(items, field, step=1):
    for at, item in enumerate(items):
        item[field] = 10**6 + step * at


def keep_first_wiring(forgery, field):
    """As if the first write to each port had stuck, and all later ones were lost."""
    first = {}
    for spine in forgery.spines(field):
        spine[field] = [[src, first.setdefault((spine["spine"], src), dst)] for src, dst in spine[field]]


def finish_late(forgery):
    update(forgery.of("request"), end=forgery.events[-1]["end"] + 60, through="cli")


def slow_down(forgery):
    """Everything takes a thousand times as long, and the machine is not to blame."""
    update(forgery.of("stall"), type="ignored")
    for event in forgery.events:
        event.update(start=event["start"] * 1000, end=event["end"] * 1000)


def leak(forgery):
    for at, sample in enumerate(forgery.of("usage")):
        sample["start"] += 600 * at
        update(sample["nodes"].values(), memory_bytes=at << 24)


def rows(forgery):
    return [row for replay in forgery.of("replay") for row in replay["circuits"]]


def values(forgery):
    return [event["values"] for event in forgery.of("metrics")]


def byte_counts(forgery):
    return [summary["bytes"] for summary in forgery.replies("replay")]


def lose_a_byte(forgery):
    byte_counts(forgery)[0]["delivered"] -= 1


def command_before_commit(forgery):
    update(forgery.replies("replay"), warnings=["schedule.jsonl has epochs 1 to 999999 from the switches alone"])


def blame_a_lease(forgery):
    update([counts["dropped"] for counts in byte_counts(forgery)], lease_expired=1)
    update(forgery.of("fault"), type="ignored")


def fail_replays(*gaps):
    """A forgery in which every replay exits 1, with these causes of an incomplete record."""

    def forge(forgery):
        update(forgery.of("replay"), code=1)
        warnings = [f"the record is incomplete: {gap}" for gap in gaps]
        update(forgery.replies("replay"), complete=False, warnings=warnings)

    return forge


def fail_spoilt_replays(forgery, **fields):
    """Changes only the replays whose gaps are explained, so that nothing else can break the check."""
    update([summary for summary in forgery.replies("replay") if not summary["complete"]], **fields)


def ready_answers(forgery):
    return [event["reply"] for event in forgery.of("notices") if event["verb"] == "ready" and event["reply"]]


def evict_for_a_lie(forgery):
    """Stages put a busy pair's only circuit on a spine, and then give its port to each false notice."""
    for replay in forgery.of("replay"):
        replay.update(stages=[], circuits=[], hot=[])
        for call in forgery.of("notices"):
            at_us = (call["end"] - replay["start"]) * 1e6
            for _, src, dst, _, _ in call["rows"][:1]:
                replay["hot"].append([at_us - 200_000, src, src, 1, 300_000])
                replay["circuits"].append(dict(spine=0, src=src, dst=src, epoch=1, up_us=at_us - 1, down_us=at_us + 1))
                replay["stages"] += [{"at_us": at_us, "spine": 0, "connect": [[src, to]]} for to in (src, dst)]


# A fault that the product might have, the check that must catch it, and the forgery.
FORGERIES = [
    ("a dark packet", "no_dark_packets", lambda f: update(values(f)[-1:], dark_link_packets_total=1)),
    ("late releases", "ports_never_shared", lambda f: [row.update(down_us=row["down_us"] + 9000) for row in rows(f)]),
    ("uncommitted circuits", "only_committed_circuits", lambda f: update(f.of("replay"), stages=[])),
    ("stages that no log has", "only_committed_circuits", command_before_commit),
    ("a prepare that lights", "only_committed_lit", lambda f: update(f.spines("lit"), lit=[[0, 0]])),
    ("a prepare that stays", "prepares_undone", lambda f: update(values(f), switch_prepared_circuits=1)),
    ("lost schedules", "schedules_kept", lambda f: keep_first_wiring(f, "committed")),
    ("refused yet applied", "refused_never_applied", lambda f: f.refuse("schedule")),
    ("lost pins", "pins_kept", lambda f: update(f.spines("pins"), pins=[])),
    ("refused yet pinned", "pins_kept", lambda f: f.refuse("pin")),
    ("stuck optics", "optics_follow", lambda f: keep_first_wiring(f, "lit")),
    ("dark optics", "optics_follow", lambda f: update(f.spines("lit"), lit=[])),
    ("endless rollouts", "acknowledged_finish", lambda f: f.misreport("done", "committed")),
    ("abandoned rollouts", "rollouts_inherited", lambda f: update(f.of("request"), end=f.events[-1]["end"])),
    ("rollouts that a new leader puts off", "rollouts_inherited_soon", finish_late),
    ("hasty steps", "steps_keep_spacing", lambda f: [event.update(end=event["start"]) for event in f.of("request")]),
    ("a switch set back", "switch_epochs_rise", lambda f: update(f.spines("lit")[-1:], applied_epoch=1)),
    ("a log set back", "committed_epochs_rise", lambda f: update(f.known_shows()[-1:], epoch=1)),
    ("a forked log", "one_wiring_an_epoch", lambda f: update(f.known_shows(), epoch=1)),
    ("a port in two circuits", "wirings_possible", lambda f: update(f.spines("committed"), committed=[[0, 2], [1, 2]])),
    ("half a duplex link", "wirings_possible", lambda f: update(f.of("setup"), duplex=True)),
    ("lost pauses", "pauses_kept", lambda f: update(f.replies("status"), planning_paused=False)),
    ("two leaders", "one_leader_a_term", lambda f: update(f.replies("status"), term=1)),
    ("old tokens", "woken_leaders_yield", lambda f: count_up(f.replies("status"), "term", step=-1)),
    ("a forgotten member", "membership_kept", lambda f: f.replies("status")[-1]["replicas"].pop()),
    ("lost probes", "probes_arrive", lambda f: update(f.of("probe"), code=1)),
    ("no detours", "probes_get_around", lambda f: update(f.of("probe"), code=1)),
    ("slow probes", "probes_prompt", slow_down),
    ("a garbled probe", "probes_intact", lambda f: update(f.replies("probe")[:1], payload="")),
    ("guessed schedules", "nothing_acknowledged", lambda f: f.misreport("refused", "done")),
    ("slow refusals", "refused_within_a_second", slow_down),
    ("silent refusals", "refusal_explained", lambda f: update(f.replies("status"), refusal="")),
    ("restless switches", "matchings_frozen", lambda f: count_up(values(f), "switch_epoch")),
    ("idle circuits", "circuits_carry", lambda f: update(values(f), **{CIRCUIT_BYTES: 0})),
    ("dropped circuits", "circuits_stay", lambda f: update(f.of("probe"), code=1)),
    ("a majority that waits", "majority_resumes", lambda f: update(f.replies("status"), accepting_schedules=False)),
    ("trusted old disks", "unvouched_disks_wait", lambda f: update(f.replies("status"), leader=0, epoch=1)),
    ("a slow return", "service_resumes", slow_down),
    ("no convergence", "converges", lambda f: update(f.spines("lit")[-1:], lit=[])),
    ("a crash", "converges", lambda f: update(f.of("usage")[:1], type="crash", node="tor:0", code=-6)),
    ("a lost byte", "bytes_balance", lose_a_byte),
    ("bytes never taken", "bytes_balance", lambda f: update(f.of("replay"), offered_bytes=2**62)),
    ("a gap with no cause", "bytes_balance", fail_replays()),
    ("a gap at a host that was not hit", "bytes_balance", fail_replays("tor:0 restarted")),
    ("a stall that never was", "bytes_balance", fail_replays("tor:0 did not run for up to 900000 ms")),
    ("bytes from nowhere", "bytes_balance", fail_replays("7 bytes came from another client")),
    ("a complete record that fails", "bytes_balance", lambda f: fail_spoilt_replays(f, complete=True)),
    ("a promise broken in a fault", "bytes_balance", lambda f: fail_spoilt_replays(f, broken_promises=[{}])),
    ("a false death", "deaths_charged", lambda f: update(f.of("fault"), type="ignored")),
    ("needless drops", "drops_have_cause", blame_a_lease),
    ("another digest", "rehearsals_repeat", lambda f: f.of("rehearsals")[0]["summaries"][0].update(digest="")),
    ("lost notices", "notices_kept", lambda f: update(ready_answers(f), notices_ahead=0)),
    ("a new leader that knows no notices", "notices_inherited", lambda f: update(ready_answers(f), notices_ahead=0)),
    ("a guess that evicts", "guesses_spare_traffic", evict_for_a_lie),
    ("a leak", "resources_flat", leak),
]


@pytest.mark.parametrize("check, forge", [pytest.param(*entry, id=fault) for fault, *entry in FORGERIES])
def test_a_forged_history_is_caught(tmp_path, check, forge):
    assert catches("faults", tmp_path, forge, check)


def test_every_check_has_a_forgery():
    assert set(judge_stored("faults")) - ELSEWHERE == {check for _, check, _ in FORGERIES}
