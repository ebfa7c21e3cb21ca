"""Records drains, settings, credentials, a rollback and a restore under faults. Shows that each check can fail."""

import pytest
from history_support import MAINTENANCE_CHECKS, catches, judge, record, unexercised, update, violations

pytestmark = [pytest.mark.offline, pytest.mark.cores(8)]


@pytest.fixture(scope="module")
def recorded(binary, tmp_path_factory):
    out = tmp_path_factory.mktemp("maintenance") / "out"
    return record(binary, out, "--with", "maintenance", "--tors", 16, "--round-seconds", 24)


@pytest.mark.live
def test_the_promises_are_kept(recorded):
    verdicts = judge(recorded, "--untimed")
    assert violations(verdicts) == {}
    assert unexercised(verdicts, MAINTENANCE_CHECKS) == set()


def everywhere():
    return [[tor, tor] for tor in range(16)]


def light_everything(forgery):
    update(forgery.of("fault"), type="ignored")
    update(forgery.spines("lit"), lit=everywhere())


def keep_circuits_up(forgery):
    rows = [dict(spine=spine, src=src, dst=dst, epoch=1) for spine in (6, 7, 8) for src, dst in everywhere()]
    update(rows, up_us=-(10**9), down_us=10**9)
    update(forgery.of("replay"), circuits=rows)


def keep_circuits_up_beside_brief_pauses(forgery):
    keep_circuits_up(forgery)
    began, hosts = forgery.of("setup")[0]["start"], [f"tor:{host}" for host in range(4)]
    for action, at in [("pause", began), ("resume", began + 0.05)]:
        forgery.events.append({"type": "fault", "action": action, "nodes": hosts, "start": at, "end": at})


def lose_probes_beside_a_drained_and_paused_spine(forgery):
    update(forgery.of("fault"), type="ignored")
    requests = [event["request"] for event in forgery.of("request")]
    update([request for request in requests if request["verb"] == "undrain"], part=[8, None])
    update([request for request in requests if request["verb"] == "drain"], part=[0, None])
    drained = min(event["end"] for event in forgery.of("request") if event["request"]["verb"] == "drain")
    forgery.events.append({"type": "fault", "action": "pause", "nodes": ["switch:0"], "start": drained, "end": drained})
    update([each for each in forgery.of("probe") if each["via"] == "static" and each["start"] > drained + 3], code=1)


def lose_both_kinds(forgery):
    forgery.events += [{**probe, "type": "second probe", "code": 1} for probe in forgery.of("probe")]


def probe_everything(forgery):
    route = [{"spine": spine, "tor": tor} for tor in [*range(16), 0] for spine in range(9)]
    update(forgery.of("fault"), type="ignored")
    for show in forgery.of("show"):
        forgery.events.append({**show, "type": "probe", "via": "direct", "code": 0, "src": 0, "dst": 0, "payload": ""})
        forgery.events[-1]["reply"] = {"route": route, "payload": ""}


def answers(forgery, kind, field):
    return [read["reply"][field] for read in forgery.of(kind) if read["code"] == 0]


def relist_the_revoked(forgery):
    answers(forgery, "credentials", "credentials")[-1].append({"name": forgery.of("token")[0]["name"]})


def reword_entries(word, **fields):
    def forge(forgery):
        for entries in answers(forgery, "audit", "requests"):
            update([entry for entry in entries if word in entry["request"]], **fields)

    return forge


def lose_the_last_entries(forgery):
    del answers(forgery, "audit", "requests")[-1][1:]


def reword_an_old_entry(forgery):
    answers(forgery, "audit", "requests")[-1][0]["by"] = "another"


def come_back_empty(forgery):
    update([spine for event in forgery.of("return") for spine in event["after"]], committed=[])


DONE = {"outcome": "done"}
# A fault that the product might have, the check that must catch it, and the forgery.
FORGERIES = [
    ("lost drains", "drains_kept", lambda f: update(f.replies("status"), drains=[])),
    ("refused yet drained", "drains_kept", lambda f: f.refuse("drain")),
    ("light on a drained port", "drained_stay_dark", light_everything),
    ("ToRs that keep drained circuits", "drained_never_held", keep_circuits_up),
    ("the same beside a brief pause", "drained_never_held", keep_circuits_up_beside_brief_pauses),
    ("no detour round a drained spine that is off", "probes_get_around", lose_probes_beside_a_drained_and_paused_spine),
    ("no path of either kind", "probes_get_around", lose_both_kinds),
    ("routes through a drained part", "drained_carry_nothing", probe_everything),
    ("a drain that takes too much", "schedules_kept", lambda f: update(f.spines("committed"), committed=[])),
    ("lost settings", "settings_kept", lambda f: update(f.replies("status"), policy="adaptive")),
    ("lost credentials", "credentials_kept", lambda f: update(f.replies("credentials"), credentials=[])),
    ("an undone revocation", "credentials_kept", relist_the_revoked),
    ("a revoked token that works", "revoked_change_nothing", lambda f: update(f.of("token"), reply=DONE)),
    ("a shortened history", "audit_only_grows", lose_the_last_entries),
    ("a rewritten history", "audit_only_grows", reword_an_old_entry),
    ("unlisted revocations", "audit_complete", reword_entries("revoke", request="")),
    ("the wrong sender", "audit_complete", reword_entries("credential", by="viewer")),
    ("a return to nothing", "wiring_comes_back", come_back_empty),
    ("a restore that does not ask", "restores_ask_first", lambda f: update(f.of("unasked restore"), reply=DONE)),
]


@pytest.mark.parametrize("check, forge", [pytest.param(*entry, id=fault) for fault, *entry in FORGERIES])
def test_a_forged_history_is_caught(tmp_path, check, forge):
    assert catches("maintenance", tmp_path, forge, check)


def test_every_maintenance_check_has_a_forgery():
    assert MAINTENANCE_CHECKS <= {check for _, check, _ in FORGERIES}
