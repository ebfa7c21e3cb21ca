"""The files that earlier releases wrote, or that were written for them.

`site` is what that release's `cluster init` and `cluster split` made. Its lists of devices and ToRs use every key that
the release knew, and its keys guard nothing else. `wiring.json` is from `schedule show --json`, and `cabling.csv` from
`fabric cabling`. `run` has two files of a live run's results.
"""

import csv
import json
import tomllib

import pytest
from stored_support import RELEASES, extract

pytestmark = pytest.mark.offline

TRACE = "start_us,src,dst,bytes,duration_us\n0,0,1,1000,200000\n"


def circuits_of_rehearsal(heliostat, folder, schedule, *fabric):
    (folder / "t.csv").write_text(TRACE)
    heliostat("rehearse", "--trace", "t.csv", "--schedule", schedule, *fabric, "--out", "r")
    with (folder / "r/circuits.csv").open() as file:
        return {(int(row["spine"]), int(row["src"]), int(row["dst"])) for row in csv.DictReader(file)}


@pytest.mark.parametrize("release", RELEASES)
def test_a_saved_wiring_is_a_schedule(heliostat, tmp_path, release):
    extract(release, "files.tar.xz", tmp_path)
    lit = circuits_of_rehearsal(heliostat, tmp_path, "wiring.json", "--tors", 8)
    assert lit == {(48, 0, 7), (48, 7, 0), (63, 2, 3)}


@pytest.mark.parametrize("release", RELEASES)
def test_the_schedule_of_a_run_plays_with_its_settings(heliostat, tmp_path, release):
    extract(release, "files.tar.xz", tmp_path)
    changes = map(json.loads, (tmp_path / "run/schedule.jsonl").read_text().splitlines())
    written = {(change["spine"], *pair) for change in changes for pair in change.get("connect", [])}
    lit = circuits_of_rehearsal(heliostat, tmp_path, "run/schedule.jsonl", "--fabric", "run/settings.toml")
    assert lit == written and lit


@pytest.mark.parametrize("release", RELEASES[1:])
def test_a_folder_with_real_equipment_is_split_into_the_same_shares(heliostat, tmp_path, release):
    def shares():
        files = [file for file in (tmp_path / "site/machines").rglob("*") if file.is_file()]
        return {file: file.read_bytes() for file in files if file.name != "cluster.toml"}

    extract(release, "files.tar.xz", tmp_path)
    written = shares()
    assert {"devices.toml", "tors.toml", "switch-48.pem"} <= {file.name for file in written}
    heliostat("cluster", "split", "--cluster", "site")
    assert shares() == written


def test_a_folder_from_before_there_were_shares_is_split_with_every_key(heliostat, tmp_path):
    extract("0.3.0", "files.tar.xz", tmp_path)
    heliostat("cluster", "split", "--cluster", "site")
    for node in tomllib.loads((tmp_path / "site/cluster.toml").read_text())["nodes"]:
        key = f"credentials/{node['name'].replace(':', '-')}.pem"
        assert (tmp_path / "site/machines" / node["host"] / key).read_text() == (tmp_path / "site" / key).read_text()


@pytest.mark.parametrize("release", RELEASES[4:])
def test_a_list_of_fibres_loads_and_its_pattern_still_gives_it(heliostat, tmp_path, release):
    extract(release, "files.tar.xz", tmp_path)
    fabric = "tors = 16\n[demand_aware]\nspines = 2\nports = 8\nduplex = true\n"
    for cabling in ["cabling.csv", "two_stage"]:
        (tmp_path / "f.toml").write_text(f'{fabric}cabling = "{cabling}"\n')
        printed = heliostat("fabric", "cabling", "f.toml").stdout
        assert sorted(printed.splitlines()) == sorted((tmp_path / "cabling.csv").read_text().splitlines())
