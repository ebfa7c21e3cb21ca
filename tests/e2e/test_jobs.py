"""Rows that wait for others, collectives, and the times of jobs."""

import json
import random

import pytest
from jobs_support import ELECTRICAL, play, rows_of, sent_by_pair
from pytest import approx
from selenium.webdriver.common.by import By

pytestmark = pytest.mark.offline

HEADER = "start_us,src,dst,bytes,duration_us,id,after,delay_us,job,collective,tors,announce"


def write(folder, *rows):
    (folder / "t.csv").write_text("\n".join([HEADER, *(row + "," * (11 - row.count(",")) for row in rows)]) + "\n")


def test_a_job_takes_the_time_that_arithmetic_gives(heliostat, tmp_path):
    write(tmp_path,
          ",0,0,0,,,late,300,train",
          "500,0,1,2000000,,a,,,train",
          "0,1,2,1000000,,b,a,100,train",
          "0,3,2,3000000,,c,a,100,train",
          "0,2,3,1000,700,stream,b c,,train",
          "0,4,4,999,50,local,stream,,train",
          "0,3,4,1000000,,d,local,,train",
          "9000,4,5,1000000,,late,d,,train",
          "100,8,9,5000000,,,,,other",
          "0,10,11,1000,,,,,")
    run = play(heliostat, tmp_path)
    assert run.summary["setup"]["engine"] == "fast"
    times = {flow.line: (flow.start, flow.end) for flow in run.flows}
    # b and c share their receiver until b is done.
    for line, expected in {3: (500, 2500), 4: (2600, 4600), 5: (2600, 6600), 8: (7350, 8350), 9: (9000, 10000)}.items():
        assert times[line] == approx(expected, rel=0.01), line
    assert run.jobs["train"] == approx((500, 10300), abs=2) and run.jobs["other"] == approx((100, 5100), abs=2)
    assert run.summary["jobs"]["count"] == 2 and run.summary["bytes"]["local"] == 999
    assert run.summary["jobs"]["longest"][0] == {"job": "train", "time_ms": approx(9.8, abs=0.003),
                                                 "network_ms": approx(1, abs=0.003)}


@pytest.mark.parametrize("options, times", [
    (["--scale", 2], (0, 50000)), (["--speed", 2], (0, 25000)), (["--from", 0.005, "--to", 0.03], (0, 25000))])
def test_reshaping_keeps_a_jobs_computing(heliostat, tmp_path, options, times):
    write(tmp_path, "0,0,0,0,50000,,,,a", "10000,0,1,1000000,,,,,a", "40000,0,*,0,,,,,a")
    heliostat("trace", "import", "t.csv", "--format", "trace", "--out", "new.csv", *options)
    assert play(heliostat, tmp_path, trace="new.csv").jobs == {"a": times}


def test_the_played_trace_keeps_a_jobs_computing_but_not_the_times_of_its_flows(heliostat, tmp_path):
    write(tmp_path, "0,0,0,0,2000,work,,,a", "0,0,1,1000000,,sent,work,,a", "0,0,0,0,,,sent,5000,a",
          "0,0,0,0,2000,more,,,b", "0,2,3,4000000,,,more,,b")
    play(heliostat, tmp_path)
    faster = ELECTRICAL.replace("gbps = 8", "gbps = 16")
    again = play(heliostat, tmp_path, trace="r/played-trace.csv", fabric=faster, out="again")
    assert again.jobs == {"a": approx((0, 8000), abs=20), "b": approx((0, 4000), abs=20)}


@pytest.mark.parametrize("columns, row", [("after,collective,tors", ",,1000000,j,30000,,all_reduce,0-1"),
                                          ("collective,tors", ",,1000000,j,30000,all_reduce,0-1"),
                                          ("id", "0,1,1000000,j,30000,")])
def test_the_delay_of_a_row_that_waits_for_nothing_counts_from_its_start(heliostat, tmp_path, columns, row):
    (tmp_path / "t.csv").write_text(f"start_us,src,dst,bytes,job,delay_us,{columns}\n50000,{row}\n")
    assert play(heliostat, tmp_path).jobs["j"][1] == approx(81000, abs=20)


RING = [(0, 2), (2, 4), (4, 6), (6, 0)]


@pytest.mark.parametrize("kind, tors, sent_mb, time_ms", [
    ("all_reduce", "0-6/2", dict.fromkeys(RING, 12), 12),
    ("AllReduce", "0-6/2x2", dict.fromkeys(RING, 14), 14),
    ("all-gather", "0 2 4 6", dict.fromkeys(RING, 6), 6),
    ("reduce_scatter", "0 2 0 4 6 2 4 6", dict.fromkeys(RING, 7), 7),
    ("all_to_all", "0x2 1-2", {(0, 1): 4, (0, 2): 4, (1, 0): 4, (2, 0): 4, (1, 2): 2, (2, 1): 2}, 8),
    ("broadcast", "3 0-1", {(3, 0): 8, (0, 1): 8}, 8),
    ("reduce", "3 0-1", {(0, 3): 8, (1, 0): 8}, 8),
    ("scatter", "3 0x2 1", {(3, 0): 4, (3, 1): 2}, 6),
    ("gather", "3 0x2 1", {(0, 3): 4, (1, 3): 2}, 6),
    ("all_reduce", "5x8", {}, 0),
])
def test_a_collective_comes_to_the_flows_of_its_algorithm(heliostat, tmp_path, kind, tors, sent_mb, time_ms):
    write(tmp_path, f"0,,,8000000,,c,,,j,{kind},{tors}", "0,14,15,1000000,,,c,,j")
    run = play(heliostat, tmp_path)
    sent = {pair: mb * 10**6 for pair, mb in {**sent_mb, (14, 15): 1}.items()}
    assert sent_by_pair(run.flows) == sent and {flow.line for flow in run.flows} <= {2, 3}
    assert run.jobs["j"][1] == approx((time_ms + 1) * 1000, rel=0.01)
    stats = json.loads(heliostat("trace", "stats", "t.csv", "--json").stdout)
    assert (stats["rows"], stats["bytes"], stats["jobs"]) == (len(sent), sum(sent.values()), 1)


def random_jobs(seed, tors, scale=1):
    """Returns the rows, and for each line the lines that it waits for, its delay and its earliest start."""
    draw = random.Random(seed)
    rows, rules = [], {}
    for index in range(240):
        src, dst = draw.sample(range(tors), 2)
        earlier = range(index % 8, index, 8)[-3:]
        after = draw.sample(earlier, min(len(earlier), draw.randint(1, 2)))
        delay, start = draw.choice([0, 1, 10, 400, 3000]), draw.choice([0, 0, 0, 9000])
        size = int(scale * 10 ** draw.uniform(3, 9.3))
        cells = f"{size},,r{index},{' '.join(f'r{i}' for i in after)},{delay},j{index % 8}"
        if draw.random() < 0.2:
            group = " ".join(map(str, draw.sample(range(tors), 4)))
            rows.append(f"{start},,,{cells},{draw.choice(['all_reduce', 'all_to_all', 'gather'])},{group}")
        else:
            rows.append(f"{start},{src},{'*' if draw.random() < 0.03 else dst},{cells}")
        rules[index + 2] = ([i + 2 for i in after], delay, start)
    for src in range(tors):
        rows.append(f"{draw.randrange(50000)},{src},{(src + 1) % tors},{int(2e9 * scale)},{draw.choice(['', 60000])}")
    return rows, rules


@pytest.mark.parametrize("seed, fabric", [(2, "tors = 200"), (3, ELECTRICAL.replace("= 8", "= 3200")),
                                          (4, "tors = 32\nservers_gbps = 2000\n[demand_aware]\nduplex = true")])
def test_rows_start_on_time_and_take_as_long_as_in_the_full_engine(heliostat, tmp_path, seed, fabric):
    rows, rules = random_jobs(seed, 16)
    write(tmp_path, *rows)
    run = play(heliostat, tmp_path, "--threads", 1, fabric=fabric)
    ends = {line: max(flow.end for flow in run.flows if flow.line == line) for line in rules}
    for flow in run.flows:
        if flow.line in rules:
            after, delay, start = rules[flow.line]
            late = flow.start - max(start, max((ends[line] for line in after), default=start) + delay)
            assert late in ((0,) if delay else (0, 1)), flow

    play(heliostat, tmp_path, "--threads", 3, fabric=fabric, out="threads")
    for name in ("summary.json", "flows.csv", "circuits.csv", "jobs.csv", "played-trace.csv"):
        assert (tmp_path / "r" / name).read_bytes() == (tmp_path / "threads" / name).read_bytes()

    full = play(heliostat, tmp_path, trace="r/played-trace.csv", fabric=fabric, out="full")
    assert full.summary["setup"]["engine"] == "full"
    assert full.summary["setup"]["trace_digest"] == run.summary["setup"]["trace_digest"]
    assert sum(f.end - f.start for f in run.flows) == approx(sum(f.end - f.start for f in full.flows), rel=0.05)
    scored = heliostat("score", "r/played-trace.csv", "r/circuits.csv", "--fabric", "r/settings.toml")
    assert json.loads(scored.stdout) == run.summary["score"]


def test_flows_take_as_long_as_their_packets(heliostat, tmp_path):
    write(tmp_path, *random_jobs(1, 16, 0.1)[0])
    play(heliostat, tmp_path, fabric="tors = 16")
    report = heliostat("crosscheck", "--trace", "r/played-trace.csv", "--results", "r").stdout
    model, packets = map(float, report.split("median_completion_us")[1].split()[:2])
    assert model == approx(packets, rel=0.05)


def test_rows_that_start_while_the_link_model_is_busy_still_load_the_relays(heliostat, tmp_path):
    """With 100 times the bytes, the model has the time to follow every change."""
    times = []
    for size in (8 * 10**8, 8 * 10**10):
        write(tmp_path,
              *(f"0,,,{size},,{tor}.{turn},{f'{tor}.{turn - 1}' if turn else ''},,j,all_to_all,{tor}-{tor + 7}"
                for turn in range(4) for tor in range(0, 256, 8)))
        times.append(play(heliostat, tmp_path, "--policy", "none", fabric="tors = 256").jobs["j"][1] / size)
    assert times[0] == approx(times[1], rel=0.03)


def test_a_row_at_a_crowded_tor_is_late_by_a_small_part_of_its_wait(heliostat, tmp_path):
    write(tmp_path, *(f"0,{tor},0,{tor * 100_000},,in{tor},,,j" for tor in range(1, 61)),
          *(f"0,61,{tor},1000,,,in{tor},,j" for tor in range(1, 61)))
    flows = play(heliostat, tmp_path, fabric=ELECTRICAL.replace("16", "62")).flows
    for first, second in zip(flows[:60], flows[60:], strict=True):
        assert 0 <= second.start - first.end <= 1 + first.end / 64


def test_repeated_tors_count_against_the_limit_of_groups(heliostat, tmp_path):
    rows = "".join(f"0,,,1000,all_reduce,{'0-4095 ' * 100}{last}\n" for last in range(50))
    (tmp_path / "t.csv").write_text("start_us,src,dst,bytes,collective,tors\n" + rows)
    assert "t.csv:42: tors: a trace's different groups" in heliostat("trace", "stats", "t.csv", status=2).stderr


def test_barriers_add_no_time(heliostat, tmp_path):
    write(tmp_path, "0,0,1,2000500,,b0,,,j", *(f"0,{i + 1},{i + 8},1000,,f{i},,,j" for i in range(1, 6)),
          *(f"0,0,0,0,,b{i},b{i - 1} f{i},,j" for i in range(1, 5)), "0,1,0,1000,,,b4 f5,,j")
    flows = play(heliostat, tmp_path).flows
    assert flows[-1].start - flows[0].end in (0, 1)


def test_a_long_delay_is_waited_out(heliostat, tmp_path):
    write(tmp_path, "0,0,1,20000000000,,a,,,j", "0,1,2,1000000,,,a,3600000000,j")
    assert play(heliostat, tmp_path).jobs["j"][1] == approx(3_620_001_000, abs=50)


def test_a_job_that_announces_its_rows_finds_their_circuits_lit(heliostat, tmp_path):
    fabric = "tors = 16\n[static]\nspines = 2\n[rotor]\nspines = 2\n"
    runs = []
    for announce in (0, 1):
        write(tmp_path, "0,0,0,0,,s0,,,j",
              *(f"0,{i},{i + 1},{3 * 10**9},,s{i + 1},s{i},60000,j,,,{announce}" for i in range(6)))
        runs.append(play(heliostat, tmp_path, fabric=fabric).summary)
    assert runs[1]["notices"]["told"] == 6
    assert runs[1]["jobs"]["mean_network_ms"] < 0.75 * runs[0]["jobs"]["mean_network_ms"]


@pytest.mark.parametrize("rows, message", [
    (["0,0,1,5,,a", "0,0,1,5,,a"], 't.csv:3: id: "a" is also the id of line 2'),
    (["0,0,1,5,,a", "0,0,1,5,,b,a c"], 't.csv:3: after: no row has the id "c"'),
    (["0,0,1,5,,a,a"], "t.csv:2: after: the row is in a cycle"),
    (["0,0,1,5,,x,b", "0,0,1,5,,a,c", "0,0,1,5,,b,a", "0,0,1,5,,c,b"],
     "t.csv:3: after: the row is in a cycle: it waits for itself, by way of line 5, line 4"),
    (["0,0,1,5,,a b"], "t.csv:2: id"),
    (["0,0,1,5,,a", "0,0,1,5,,,a,-1"], "t.csv:3: delay_us"),
    (["0,0,1,5,,a", "0,0,1,5,,b,a,2e13", "0,0,1,5,,,b,2e13"], "t.csv:4: the row ends more than 366 days"),
    (["0,,,5,,,,,,all_sum,0-3"], 't.csv:2: collective: "all_sum" is none of all_reduce'),
    (["0,,,5,,,,,,all_reduce,0-16"], "t.csv:2: tors: there is no ToR 16"),
    (["0,,,5,,,,,,all_reduce,3-1"], 't.csv:2: tors: "3-1" names no rank'),
    (["0,,,5,,,,,,all_reduce"], "t.csv:2: tors: a collective needs its ToRs"),
    (["0,1,,5,,,,,,all_reduce,0-3"], "t.csv:2: a collective runs among its tors, so leave its src empty"),
    (["0,,,10000000000000000,,,,,,all_to_all,0-15x1000"], "t.csv:2: a collective may send at most"),
])
def test_a_mistake_is_refused_by_its_line(heliostat, tmp_path, rows, message):
    write(tmp_path, *rows)
    assert message in heliostat("rehearse", "--trace", "t.csv", "--tors", 16, "--out", "r", status=2).stderr
    assert not (tmp_path / "r").exists()


@pytest.mark.parametrize("columns, message", [("after,delay_ms", '"delay_ms" must be delay_us'),
                                              ("depends_on,delay_us", '"depends_on" must be named after')])
def test_a_misnamed_column_is_not_ignored(heliostat, tmp_path, columns, message):
    (tmp_path / "t.csv").write_text(f"start_us,src,dst,bytes,id,{columns}\n0,0,1,5,a,,\n0,0,1,5,b,a,30\n")
    assert message in heliostat("trace", "stats", "t.csv", status=2).stderr


def test_what_needs_fixed_starts_names_the_played_trace(heliostat, tmp_path):
    write(tmp_path, "0,0,1,5000000,,a", "0,1,2,5000000,,,a,,j")
    play(heliostat, tmp_path)
    shared = ("--trace", "t.csv", "--tors", 16, "--out", "x")
    for command in (("run", *shared), ("rehearse", *shared, "--engine", "full"),
                    ("compare", *shared, "--engine", "full"), ("capacity", *shared, "--engine", "full"),
                    ("score", "t.csv", "r/circuits.csv")):
        assert "played-trace.csv" in heliostat(*command, status=2).stderr
    (tmp_path / "n.csv").write_text("notice_us,start_us,src,dst,bytes,after\n0,0,0,1,5,a\n")
    refused = heliostat("rehearse", *shared, "--notices", "n.csv", status=2)
    assert "n.csv:2: a notice needs a known start" in refused.stderr


def test_other_programs_columns_do_not_make_rows_wait(heliostat, tmp_path):
    (tmp_path / "t.csv").write_text("id,start_us,src,dst,bytes,job\n7,0,0,1,1000000,a b\n7,5000,0,1,1000000,a b\n")
    run = play(heliostat, tmp_path)
    assert run.summary["setup"]["engine"] == "full" and run.jobs["a b"] == approx((0, 6000), abs=2)
    (tmp_path / "t.csv").write_text("start_us,src,dst,bytes\n0,0,1,1000\n")
    heliostat("rehearse", "--trace", "t.csv", "--fabric", "f.toml", "--out", "r")
    assert not (tmp_path / "r" / "jobs.csv").exists()


def test_compare_and_capacity_rank_by_the_jobs_time(heliostat, tmp_path):
    # The job's flows run alone, and gain from fast links. Far more flows run all at once, and lose by a thin core.
    write(tmp_path, "0,0,1,4000000,,s0,,,j", *(f"0,{i},{i + 1},4000000,,s{i},s{i - 1},1000,j" for i in range(1, 5)),
          *(f"900000,{i},{(i + 5) % 16},1000000" for i in range(16)))
    (tmp_path / "even.toml").write_text(ELECTRICAL)
    (tmp_path / "thin.toml").write_text(ELECTRICAL.replace("= 8", "= 16\noversubscription = 16"))
    shared = ("--trace", "t.csv", "--fabric", "even.toml", "thin.toml", "--json")
    compared = json.loads(heliostat("compare", *shared, "--out", "c").stdout)
    assert compared["verdict"].startswith("thin is best: its mean job time is 14")
    even, thin = (each["summary"] for each in compared["candidates"])
    assert even["flows"]["p50_ms"] < thin["flows"]["p50_ms"]
    assert "different traces" not in (tmp_path / "c" / "report.html").read_text()
    found = json.loads(heliostat("capacity", *shared, "--max-completion-ms", 104).stdout)
    assert [each["scale"] for each in found["candidates"]] == approx([5, 10], rel=0.02)


def test_capacity_gives_each_of_a_chain_of_jobs_its_own_time(heliostat, tmp_path):
    (tmp_path / "f.toml").write_text(ELECTRICAL)
    scales = []
    for count in 2, 30:
        write(tmp_path, "0,0,1,100000000,,s0,,,j0", *(f"0,0,1,100000000,,s{i},s{i - 1},,j{i}" for i in range(1, count)))
        found = heliostat("capacity", "--trace", "t.csv", "--fabric", "f.toml", "--max-completion-ms", 400, "--json")
        scales.append(json.loads(found.stdout)["candidates"][0]["scale"])
    assert scales == approx([4, 4], rel=0.02)


def test_a_jobs_name_stays_text(heliostat, tmp_path, browser):
    name = '=1,"<b>x</b>'
    (tmp_path / "t.csv").write_text('start_us,src,dst,bytes,job\n0,0,1,2000000,"=1,""<b>x</b>"\n')
    assert play(heliostat, tmp_path).summary["jobs"]["longest"][0]["job"] == name
    assert rows_of(tmp_path / "r" / "jobs.csv")[0]["job"] == "'" + name
    browser.get((tmp_path / "r" / "report.html").as_uri())
    assert browser.get_log("browser") == []
    assert [cell.text for cell in browser.find_elements(By.CSS_SELECTOR, "#jobs td")] == [name, "2 ms", "2 ms"]


def test_reshaping_keeps_what_rows_wait_for(heliostat, tmp_path):
    write(tmp_path, "0,,,2000000,,a,,,j,all_gather,0-1", "0,1,2,1000000,,,a,4000,j")
    heliostat("trace", "import", "t.csv", "--format", "trace", "--scale", 3, "--speed", 2, "--tile", 2,
              "--out", "u.csv")
    run = play(heliostat, tmp_path, trace="u.csv")
    assert set(sent_by_pair(run.flows)) == {(0, 1), (1, 0), (1, 2), (3, 4), (4, 3), (4, 5)}
    assert [run.jobs[name][1] for name in ("j.0", "j.1")] == approx([8000, 8000], abs=3)
    refused = heliostat("trace", "import", "t.csv", "--format", "trace", "--to", 1, "--out", "v.csv", status=2)
    assert "--from and --to cannot cut" in refused.stderr
