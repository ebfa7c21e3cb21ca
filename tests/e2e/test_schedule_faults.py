"""What a written schedule does in rehearsal when a leader or a switch fails."""

import csv
import json

import pytest

pytestmark = pytest.mark.offline

HEADER = "start_us,src,dst,bytes,duration_us\n"


def write_case(folder, rows, steps, fault):
    (folder / "t.csv").write_text(HEADER + "".join(",".join(map(str, row)) + "\n" for row in rows))
    lines = [{"at_us": 1000 * at_ms, "spine": spine, verb: [pair]} for at_ms, spine, verb, pair in steps]
    (folder / "plan.jsonl").write_text("".join(json.dumps(line) + "\n" for line in [{"version": 1}, *lines]))
    (folder / "f.toml").write_text('[[fault]]\nat_ms = {}\naction = "{}"\ntarget = "{}"\n'.format(*fault))
    return ["--trace", "t.csv", "--schedule", "plan.jsonl", "--faults", "f.toml", "--out", "r"]


# The lighter load would fit on the rotors, so only the order of the steps keeps its circuits.
@pytest.mark.parametrize("gigabytes", [75, 5])
@pytest.mark.parametrize("fault", [(199, "pause", "leader"), (150, "kill", "switch:52")])
def test_old_circuits_stay_until_the_new_ones_are_lit(heliostat, tmp_path, fault, gigabytes):
    pairs = [[20, 0], [20, 0], [40, 0], [40, 0]]
    moves = [(0, 48, "connect"), (200, 52, "connect"), (230, 48, "disconnect")]
    steps = [(at, first + n, verb, pair) for at, first, verb in moves for n, pair in enumerate(pairs)]
    rows = [(40_000, src, 0, gigabytes * 10**9, 400_000) for src in (20, 40)]
    inputs = write_case(tmp_path, rows, steps, fault)

    def dropped(*args):
        summary = json.loads(heliostat("rehearse", *args, "--tors", 64, "--json").stdout)
        return sum(summary["bytes"]["dropped"].values())

    # The rotors' relays overflow a little at the heavier load, whatever the schedule does.
    (tmp_path / "still.jsonl").write_text("".join((tmp_path / "plan.jsonl").read_text().splitlines(True)[:5]))
    lost = dropped(*inputs)
    assert lost == 0 or lost < dropped("--trace", "t.csv", "--schedule", "still.jsonl", "--out", "still")
    with open(tmp_path / "r" / "circuits.csv", newline="") as file:
        circuits = {int(row["spine"]): row for row in csv.DictReader(file)}
    last_lit_us = max(int(circuits[spine]["up_us"]) if spine in circuits else 440_000 for spine in range(52, 56))
    assert all(int(circuits[spine]["down_us"]) >= last_lit_us for spine in range(48, 52))


@pytest.mark.parametrize("fault, status", [((200, "stop", "switch:48"), 0), ((10, "kill", "switch:49"), 1)])
def test_a_comparison_fails_only_if_a_switch_that_is_still_needed_is_down(heliostat, tmp_path, fault, status):
    steps = [(0, 48, "connect", [0, 1]), (50, 48, "disconnect", [0, 1]), (300, 49, "connect", [0, 1])]
    inputs = write_case(tmp_path, [(0, 0, 1, 10**6, 400_000)], steps, fault)
    done = heliostat("compare", *inputs, "--tors", 8, "--max-dropped", 0, status=status)
    assert ("never came to hold" in done.stdout + done.stderr) == (status == 1)


@pytest.mark.parametrize("engine", ["full", "fast"])
def test_a_drain_that_undoes_the_last_step_leaves_results_and_a_warning(heliostat, tmp_path, engine):
    inputs = write_case(tmp_path, [(0, 0, 1, 10**6, 400_000)], [(0, 48, "connect", [0, 1])], (0, "", ""))
    (tmp_path / "f.toml").write_text('[[fault]]\nat_ms = 20\naction = "drain"\nspine = 48\n')
    (tmp_path / "slow.toml").write_text("tors = 8\ndemand_aware.reconfiguration_us = 200000\n")
    summary = json.loads(heliostat("rehearse", *inputs, "--fabric", "slow.toml", "--engine", engine, "--json").stdout)
    assert summary["warnings"] == ["the switches never came to hold the whole schedule"]
    assert [drain["outcome"] for drain in summary["drains"]] == ["done"]
