"""The commands that make and check traces and schedules."""

import gzip
import hashlib
import json
import os
import subprocess

import pytest

pytestmark = pytest.mark.offline

NFDUMP = """\
firstSeen,duration,proto,srcAddr,srcPort,dstAddr,dstPort,packets,bytes,flows
2024-06-28 23:17:41.251,0.200,6,10.0.0.5,4000,10.0.1.6,443,10,2000000000,1
2024-06-28 23:17:41.252,0.200,6,10.0.0.5,4000,10.0.1.6,443,10,2000000000,1
2024-06-28 23:17:41.300,0.100,6,10.0.0.5,4001,198.51.100.1,443,10,700,1
"""


def test_a_generated_trace_has_the_hot_spots_it_promises(heliostat):
    heliostat("trace", "generate", "squeeze", "--tors", 64, "--seconds", 1, "--out", "t.csv")
    stats = json.loads(heliostat("trace", "stats", "t.csv", "--json").stdout)
    assert (stats["tors"], stats["length_us"]) == (64, 1_000_000)
    assert stats["hot_spots"]["mean_circuits_per_tor"] == pytest.approx(11, abs=0.05)
    assert "14 at most" in heliostat("trace", "stats", "t.csv").stdout


def test_a_seed_gives_the_same_file_on_every_platform(heliostat):
    digest = hashlib.sha256()
    for shape in "squeeze", "noisy", "ramps", "bursts", "uniform", "flows", "incast":
        digest.update(heliostat("trace", "generate", shape, "--tors", 16, "--seconds", 0.3).stdout.encode())
    assert digest.hexdigest()[:16] == "a772b598ec2786c2"


def test_imports_gzipped_flow_records_and_accounts_for_each(heliostat, tmp_path):
    (tmp_path / "flows.gz").write_bytes(gzip.compress(NFDUMP.encode()))
    (tmp_path / "map.csv").write_text("prefix,tor\n10.0.0.0/24,0\n10.0.1.0/24,1\n")
    command = "trace import flows.gz --format nfdump --map map.csv --out t.csv --speed 2 --tile 2".split()
    counts = json.loads(heliostat(*command, "--json").stdout)
    assert counts["skipped"]["duplicate"]["records"] == 1
    assert counts["skipped"]["unmapped_destination"] == {"records": 1, "bytes": 700}
    assert (tmp_path / "t.csv").read_text().split()[1:] == [
        "0,0,1,2000000000,100000",
        "0,2,3,2000000000,100000",
    ]
    assert "skipped: duplicate" in heliostat(*command).stdout


@pytest.mark.parametrize("name", ["-", "/dev/stdout"])
def test_a_trace_on_standard_output_has_nothing_mixed_in(binary, heliostat, tmp_path, name):
    (tmp_path / "flows").write_text("0 1 1000 5000\n")
    command = [*"trace import flows --format htsim --out".split(), name]
    trace = "start_us,src,dst,bytes,duration_us\n5,0,1,1000,0\n"
    piped = heliostat(*command)
    assert piped.stdout == trace and "kept" in piped.stderr

    (tmp_path / "all.csv").write_text("earlier\n")
    with open(tmp_path / "all.csv", "a") as appended:
        subprocess.run([binary, *command], cwd=tmp_path, stdout=appended, check=True)
    assert (tmp_path / "all.csv").read_text() == "earlier\n" + trace


def test_a_killed_import_leaves_the_old_trace(binary, tmp_path):
    old = tmp_path / "t.csv"
    trace = "start_us,src,dst,bytes,duration_us\n0,0,1,5,0\n"
    old.write_text(trace)
    os.mkfifo(tmp_path / "flows")
    command = [binary, *"trace import flows --format htsim --out t.csv".split()]
    with subprocess.Popen(command, cwd=tmp_path) as importer, open(tmp_path / "flows", "wb", 0) as pipe:
        pipe.write(b"0 1 1000 5000\n" * 100_000)
        importer.kill()
        importer.wait()
    assert old.read_text() == trace


@pytest.mark.parametrize(
    "arguments, cause",
    [
        ("trace stats bad.csv", "bad.csv:2: bytes:"),
        ("trace stats none.csv", "none.csv: cannot open"),
        ("trace generate --tors 1", "--tors"),
        ("trace generate --seconds nan", "--seconds"),
        ("trace generate --out none/t.csv", "none/t.csv: cannot create"),
        ("trace import bad.csv --format htsim --out t.csv", "bad.csv:1: expected four numbers"),
        ("trace import bad.csv --format trace --from 2 --to 1 --out t.csv", "--to must be later"),
    ],
)
def test_bad_input_exits_with_2_and_writes_nothing(heliostat, tmp_path, arguments, cause):
    (tmp_path / "bad.csv").write_text("start_us,src,dst,bytes\n0,0,1,lots\n")
    assert cause in heliostat(*arguments.split(), status=2).stderr
    assert os.listdir(tmp_path) == ["bad.csv"]


def test_schedule_check_passes_a_sound_file_and_names_conflicts(heliostat, tmp_path):
    sound = '{"version": 1}\n{"at_us": 9, "spine": 48, "connect": [[0, 7], [7, 0]]}\n'
    (tmp_path / "s.jsonl").write_text(sound)
    summary = json.loads(heliostat("schedule", "check", "s.jsonl", "--tors", 8, "--json").stdout)
    assert summary == {"staged": False, "steps": 1, "changes": 2, "length_us": 9, "final_circuits": 2}

    (tmp_path / "s.jsonl").write_text(sound + '{"at_us": 9, "spine": 48, "connect": [[0, 3]]}\n')
    refusal = heliostat("schedule", "check", "s.jsonl", "--tors", 8, status=2).stderr
    assert "s.jsonl:3: spine 48: ToR 0 cannot send to 3, as line 2" in refusal


def test_a_brief_last_record_that_may_be_another_exporters_stops_the_import(heliostat, tmp_path):
    views = [[*((start, 1000) for start in range(4, 10_000, 1000)), (10_004, 29)],
             [(4, 5000), (5004, 5000), (10_004, 29)], [(8, 974), (983, 9055)]]
    records = [f"{1_700_000_000 + start / 1000:.3f},{ms / 1000},{ms * 1000}" for view in views for start, ms in view]
    (tmp_path / "f.csv").write_text(
        "ts,td,ibyt,pr,sa,sp,da,dp\n" + "".join(f"{record},6,10.0.0.1,5,10.0.1.1,443\n" for record in records))
    (tmp_path / "m.csv").write_text("prefix,tor\n10.0.0.0/24,0\n10.0.1.0/24,1\n")
    command = ("trace", "import", "f.csv", "--format", "nfdump", "--map", "m.csv", "--out", "-")
    refusal = heliostat(*command, status=2).stderr
    assert "%ra" in refusal and "--fullest-view" in refusal
    rows = heliostat(*command, "--fullest-view").stdout
    assert sum(int(row.split(",")[3]) for row in rows.splitlines()[1:]) == pytest.approx(10_029_000, rel=0.02)
