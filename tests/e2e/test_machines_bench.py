"""bench/machines, as far as no clock affects it."""

import json
import subprocess
import sys
import tomllib
from pathlib import Path

import pytest

BENCH = Path(__file__).resolve().parents[2] / "bench"
pytestmark = pytest.mark.offline


def bench(tmp_path, *words, status=0):
    done = subprocess.run([BENCH / "machines/run", *map(str, words)], cwd=tmp_path, capture_output=True, text=True)
    assert done.returncode == status, done.stderr
    return done.stdout + done.stderr


def test_replicas_get_the_largest_machines_and_the_report_agrees_with_the_score(heliostat, binary, tmp_path):
    (tmp_path / "list").write_text("recorder 8\n" + "".join(f"m{n} {6 if n % 4 == 3 else 1}\n" for n in range(20)))
    bench(tmp_path, "prepare", "list", "pack", "--program", f"new={binary} --tor-hosts 4", "--tors", 48,
          "--cases", "drift", "--runs", 1)
    nodes = tomllib.loads((tmp_path / "pack/clusters/000-new-drift/cluster.toml").read_text())["nodes"]
    working = [node for node in nodes if not node.get("spare")]
    assert {node["host"] for node in working if "controller" in node["name"]} == {"m3", "m7", "m11", "m15", "m19"}
    plan = json.loads((tmp_path / "pack/plan.json").read_text())
    assert plan["programs"]["new"]["places"] == [[node["name"], node["host"]] for node in working]
    assert "recorder" not in {node["host"] for node in nodes}

    # A rehearsal stands in for the recorder's record, and one host's machine has lost a third of its time.
    heliostat("trace", "generate", "drift", "--tors", 48, "--seconds", 0.5, "--seed", 5, "--out", "t.csv")
    score = json.loads(heliostat("rehearse", "--trace", "t.csv", "--tors", 48, "--out", "r", "--json").stdout)["score"]
    (tmp_path / "r/summary.json").unlink()
    (tmp_path / "results").mkdir()
    save = ("from pathlib import Path; from machines.plan import Plan; from machines.records import save_needs\n"
            "plan = Plan.load(Path('pack')); save_needs(plan, plan.turns[0], *map(Path, ['t.csv', 'r', 'results']))")
    subprocess.run([sys.executable, "-B", "-c", save], cwd=tmp_path, env={"PYTHONPATH": str(BENCH)}, check=True)
    slow = next(node["host"] for node in nodes if node["name"] == "tor:2")
    (tmp_path / "results/turns.jsonl").write_text("".join(
        json.dumps({"turn": "000-new-drift", "machine": name, "shares": {"lost": 0.33 if name == slow else 0}}) + "\n"
        for name in plan["machines"][1:]))

    report = bench(tmp_path, "report", "pack", "results")
    rows = [[cell.strip() for cell in line.split("|")[1:]] for line in report.splitlines()]
    figures = {row[0]: row[1:] for row in rows if row}
    needs, p50, _, p99 = figures["000-new-drift"][:4]
    assert int(needs) == score["needs_timed"] > 100
    assert (float(p50), float(p99)) == pytest.approx((score["p50_ms"], score["p99_ms"]), abs=0.06)
    behind_slow, calm = (int(figures[f"Its host lost {band}"][0]) for band in ("20% to 40%", "0% to 5%"))
    assert 0 < behind_slow < calm and behind_slow + calm == int(needs)


def test_a_case_names_its_programs_and_a_program_its_size(binary, tmp_path):
    (tmp_path / "list").write_text("".join(f"m{n}\n" for n in range(9)))
    programs = ["--program", f"small={binary}", "--program", f"large={binary} --tors 96", "--tors", 48]
    bench(tmp_path, "prepare", "list", "pack", *programs, "--cases", "drift", "shift:leader@large", "--runs", 1)
    fabrics = tmp_path.glob("pack/clusters/*/fabric.toml")
    sizes = {path.parent.name: tomllib.loads(path.read_text())["tors"] for path in fabrics}
    assert sizes == {"000-small-drift": 48, "001-large-drift": 96, "002-large-shift-leader": 96}
    plan = json.loads((tmp_path / "pack/plan.json").read_text())
    assert {name: program["tors"] for name, program in plan["programs"].items()} == {"small": 48, "large": 96}
    assert "small, large" in bench(tmp_path, "prepare", "list", "other", *programs, "--cases", "drift@old", status=1)


def test_a_list_with_a_machine_twice_is_refused(binary, tmp_path):
    (tmp_path / "list").write_text("a\nb\nB\n")
    assert "each once" in bench(tmp_path, "prepare", "list", "pack", "--program", f"new={binary}", status=1)
