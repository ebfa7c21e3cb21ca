"""Records histories, judges them, and forges stored ones into those of a faulty product."""

import functools
import json
import lzma
import subprocess
import sys
import tempfile
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
STORED = ROOT / "tests/history/stored"
# These have cases only with `record --with`, so test_history_extras.py exercises and forges them.
EXTRA_CHECKS = set(
    "sent_only_on_light dead_devices_recalled agents_never_share_ports agents_never_refused lit_circuits_usable "
    "devices_outlast_agents rebooted_devices_restored devices_converge "
    "generations_rise given_up_take_no_writes lost_epochs_halt halts_freeze".split()
)
# And these only with `--with maintenance`, in test_history_maintenance.py.
MAINTENANCE_CHECKS = set(
    "drains_kept drained_stay_dark drained_never_held drained_carry_nothing settings_kept credentials_kept "
    "revoked_change_nothing audit_only_grows audit_complete wiring_comes_back restores_ask_first".split()
)
# And these only with `--with reservations`, in test_history_links.py.
RESERVATION_CHECKS = set(
    "reservations_kept reserved_circuits_stay reservations_whole reservations_only_granted reservations_end "
    "priorities_end_no_more dead_circuits_counted dry_runs_drain_nothing dry_runs_name_the_dark".split()
)
# And these only with `--with overload`, in test_history_overload.py.
OVERLOAD_CHECKS = {"overload_shown", "overload_shown_soon", "overload_passes", "overload_keeps_leader"}
# And these only with bad links or ports, in test_history_links.py and test_history_ports.py.
LINK_CHECKS = {"badly_linked_leaders_yield", "distant_replicas_serve", "bad_ports_set_aside", "bad_ports_named"}


def tool(*words):
    command = [sys.executable, "-m", "tests.history", *map(str, words)]
    return subprocess.run(command, cwd=ROOT, capture_output=True, text=True, timeout=900)


def judge(path, *options):
    done = tool("check", path, "--json", *options)
    assert done.stdout, done.stderr
    verdicts = json.loads(done.stdout)
    assert done.returncode == any(verdict["violations"] for verdict in verdicts.values())
    return verdicts


def record(binary, out, *options):
    done = tool("record", "--binary", binary, "--out", out, *options)
    said = (out / "nodes.log").read_text()[-20_000:] if (out / "nodes.log").exists() else ""
    assert done.returncode == 0, f"{done.stderr}\nThe nodes' log ends:\n{said}"
    return out / "history.jsonl"


def violations(verdicts):
    return {name: verdict["violations"][:3] for name, verdict in verdicts.items() if verdict["violations"]}


def unexercised(verdicts, checks):
    return {name for name in checks if not verdicts[name]["cases"]}


@functools.cache
def judge_stored(name):
    with tempfile.TemporaryDirectory() as folder:
        return judge(Forgery(name).write(Path(folder)))


def catches(name, folder, forge, *checks):
    """Whether each of those checks finds more wrong with the stored history once it is forged."""
    forgery = Forgery(name)
    forge(forgery)
    before, after = judge_stored(name), judge(forgery.write(folder), "--only", *checks)
    return all(len(after[check]["violations"]) > len(before[check]["violations"]) for check in checks)


class Forgery:
    """A copy of a stored history, to be made into that of a faulty product.

    A fresh recording would not do, as chance decides whether it has the events that a forgery changes.
    """

    def __init__(self, name):
        with lzma.open(STORED / f"{name}.jsonl.xz") as lines:
            self.events = [json.loads(line) for line in lines]

    def write(self, folder):
        (folder / "history.jsonl").write_text("".join(json.dumps(event) + "\n" for event in self.events))
        return folder / "history.jsonl"

    def of(self, kind):
        return [event for event in self.events if event["type"] == kind]

    def replies(self, kind):
        return [event["reply"] for event in self.of(kind) if event["reply"] and "error" not in event["reply"]]

    def known_shows(self):
        return [reply for reply in self.replies("show") if reply["epoch"] is not None]

    def spines(self, field):
        return [spine for reply in self.replies("show") for spine in reply["spines"] if spine.get(field) is not None]

    def misreport(self, truth, lie):
        def said(reply):
            return "refused" if reply.get("text", "").startswith("this attempt had no effect") else reply["outcome"]

        update([reply for reply in self.replies("request") if said(reply) == truth], outcome=lie)

    def refuse(self, verb):
        events = [event for event in self.of("request") if event["request"]["verb"] == verb]
        update(events, reply={"outcome": "refused"})


def update(items, **fields):
    for item in items:
        item.update(fields)
