"""Records a forced resume, and gNMI devices under outside agents and wrong clocks. Shows that each check can fail."""

import math
import os
from concurrent.futures import ThreadPoolExecutor

import pytest
from history_support import EXTRA_CHECKS, catches, judge, judge_stored, record, unexercised, update, violations

pytestmark = [pytest.mark.offline, pytest.mark.cores(8)]

# No episode begins in the last 8 s of a round, and only a replay makes a round run to its end.
RECORDINGS = {
    "forced": "--with recovery outside --episodes forced_resume_with_loss",
    "drivers": "--with outside clocks --episodes silent_agents device_reboot_without_majority switch_agent_restart",
}
EXERCISED = {
    "forced": "schedules_kept generations_rise given_up_take_no_writes lost_epochs_halt halts_freeze",
    "drivers": "sent_only_on_light agents_never_share_ports agents_never_refused devices_outlast_agents "
               "rebooted_devices_restored optics_follow devices_converge",
}


@pytest.fixture(scope="module")
def recorded(binary, tmp_path_factory):
    folder = tmp_path_factory.mktemp("extras")

    def record_one(name):
        return record(binary, folder / name, "--tors", 16, "--round-seconds", 900, *RECORDINGS[name].split())

    with ThreadPoolExecutor(1 + len(os.sched_getaffinity(0)) // 8) as pool:
        return dict(zip(RECORDINGS, pool.map(record_one, RECORDINGS)))


@pytest.mark.parametrize("name", RECORDINGS)
@pytest.mark.live
def test_the_promises_are_kept(recorded, name):
    verdicts = judge(recorded[name], "--untimed")
    assert violations(verdicts) == {}
    assert unexercised(verdicts, EXERCISED[name].split()) == set()


def after_the_force(forgery, kind):
    (forced,) = (change for change in forgery.of("voters") if "gone" in change)
    return [event for event in forgery.of(kind) if event["end"] > forced["start"] and event["reply"]]


def forget_everything(forgery, until=math.inf):
    for show in after_the_force(forgery, "show"):
        if show["reply"].get("epoch") and show["end"] < until:
            update(show["reply"]["spines"], committed=[], target=[])


def forget_during_the_halt(forgery):
    """Only a schedule from before the resume can give this away."""
    clears = (each for each in forgery.of("request") if each["request"]["verb"] == "replica clear-halt")
    forget_everything(forgery, until=min(each["start"] for each in clears))


def restate(**fields):
    return lambda forgery: update([status["reply"] for status in after_the_force(forgery, "status")], **fields)


def accept_everything(forgery):
    forgery.misreport("refused", "done")


def outstay_leases(forgery):
    for use in forgery.of("use"):
        use["end"] += 3


def stay_dark_after_reboot(forgery):
    since = min(fault["end"] for fault in forgery.of("fault") if fault["nodes"][0].startswith("device"))
    update([look for look in forgery.of("device") if look["start"] > since], lit=[])


def move_with_no_agents(forgery):
    """The agents die at the start, so every circuit that moves is one that a device has lost."""
    update(forgery.of("fault"), type="ignored")
    (setup,) = forgery.of("setup")
    nodes = [f"switch:{spine}" for spine in setup["spines"]["demand_aware"]]
    forgery.events.append({**setup, "type": "fault", "action": "kill", "nodes": nodes})


def idle_circuits(forgery):
    """No ToR ever gets a circuit, though nothing is hit."""
    update(forgery.of("use") + forgery.of("fault"), type="ignored")
    update(forgery.of("device"), lit=[[0, 1]])


def rest_for_good(forgery):
    """A trial never ends: a pin wants the port of an idle circuit throughout, and there is always a majority."""
    idle_circuits(forgery)
    (setup,) = forgery.of("setup")
    for spine in setup["spines"]["demand_aware"]:
        pin = {"id": -spine, "verb": "pin", "circuit": [spine, 0, 2]}
        forgery.events.append({**forgery.of("request")[0], "request": pin, "reply": {"outcome": "committed"}})


def rest_unasked(forgery):
    """The recording's trials take place although nobody has asked for their ports."""
    update(forgery.of("request"), type="ignored")


# A fault that the product might have, the check that must catch it, the recording, and the forgery.
FORGERIES = [
    ("survivors that forget schedules", "schedules_kept", "forced", forget_everything),
    ("survivors that forget older schedules", "schedules_kept", "forced", forget_during_the_halt),
    ("the same generation", "generations_rise", "forced", restate(generation=0)),
    ("two clusters", "given_up_take_no_writes", "forced", accept_everything),
    ("a silent loss", "lost_epochs_halt", "forced", restate(refusal="")),
    ("writes in a halt", "halts_freeze", "forced", accept_everything),
    ("short waits for leases", "sent_only_on_light", "drivers", outstay_leases),
    ("ports in two circuits", "agents_never_share_ports", "drivers", outstay_leases),
    ("no recall", "dead_devices_recalled", "drivers", lambda f: update(f.of("use"), end=f.events[-1]["end"])),
    ("a refusal", "agents_never_refused", "drivers", lambda f: update(f.of("connection")[:1], refusal="no")),
    ("lost confirmations", "lit_circuits_usable", "drivers", idle_circuits),
    ("endless trials", "lit_circuits_usable", "drivers", rest_for_good),
    ("trials for no request", "lit_circuits_usable", "drivers", rest_unasked),
    ("a device that needs its agent", "devices_outlast_agents", "drivers", move_with_no_agents),
    ("a device left empty", "rebooted_devices_restored", "drivers", stay_dark_after_reboot),
    ("a device that strays", "optics_follow", "drivers", lambda f: update(f.of("device"), lit=[[0, 0]])),
    ("a device that stays behind", "devices_converge", "drivers", stay_dark_after_reboot),
]


@pytest.mark.parametrize("check, name, forge", [pytest.param(*entry, id=fault) for fault, *entry in FORGERIES])
def test_a_forged_history_is_caught(tmp_path, check, name, forge):
    assert catches(name, tmp_path, forge, check)


@pytest.mark.parametrize("name", RECORDINGS)
def test_a_trial_is_no_idle_circuit(name):
    verdict = judge_stored(name)["lit_circuits_usable"]
    assert verdict["cases"] and not verdict["violations"]


def test_every_extra_check_has_a_forgery():
    assert EXTRA_CHECKS <= {check for _, check, _, _ in FORGERIES}
