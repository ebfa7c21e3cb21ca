"""The fabric commands."""

import json
import re
import tomllib

import pytest
from conftest import ROOT
from stored_support import RELEASES

pytestmark = pytest.mark.offline


def test_show_prints_a_file_that_loads_back(heliostat, tmp_path):
    (tmp_path / "ours.toml").write_text("link_gbps = 12.5\n[rotor]\nspines = 4\n")
    shown = heliostat("fabric", "show", "ours.toml", "--tors", 9).stdout
    assert re.search(r"^tors = 9 +# Number of ToRs \(2 to 32768\)\nlink_gbps = 12.5 ", shown, re.MULTILINE)
    (tmp_path / "full.toml").write_text(shown)
    assert heliostat("fabric", "show", "full.toml").stdout == shown


def test_check_gives_what_follows_from_the_settings(heliostat):
    found = json.loads(heliostat("fabric", "check", "--json").stdout)
    rotor = {"slots": 128, "cycle_ns": 640_000, "mbps": 2_841_600, "waiting_bytes": 113_664_000}
    assert found["rotor"] == rotor
    assert 3 < found["static_hops"]["mean"] < 3.4
    assert found["warnings"] == []


def test_check_warns_of_small_buffers_and_single_points_of_failure(heliostat, tmp_path):
    assert "rotors are 29% loaded" in heliostat("fabric", "check", "--tors", 16384).stdout
    (tmp_path / "ring.toml").write_text("tors = 8\nstatic.spines = 1\nrotor.spines = 0\n")
    assert "cuts some pairs off: 0." in heliostat("fabric", "check", "ring.toml").stdout


def test_check_warns_when_the_servers_are_slower_than_the_uplinks(heliostat, tmp_path):
    (tmp_path / "fast.toml").write_text("tors = 64\nlink_gbps = 400\n")
    assert "servers_gbps = 6400 limits each ToR" in heliostat("fabric", "check", "fast.toml").stdout
    # The uplinks carry 3,200 Gb/s, and the rotors 2,841.6 more.
    for gbps, warnings in [(6041, 1), (6042, 0)]:
        (tmp_path / "near.toml").write_text(f"tors = 64\nservers_gbps = {gbps}\n")
        assert len(json.loads(heliostat("fabric", "check", "near.toml", "--json").stdout)["warnings"]) == warnings


def test_a_mistake_is_named_by_file_and_line(heliostat, tmp_path):
    (tmp_path / "typo.toml").write_text("[static]\nspine = 4\n")
    refused = heliostat("fabric", "check", "typo.toml", status=2)
    assert 'typo.toml:2: unknown key "static.spine"' in refused.stderr


def test_the_examples_in_the_manual_load(heliostat, tmp_path):
    examples = re.findall(r"```toml[^\n]*\n(.*?)```", (ROOT / "docs" / "configuration.md").read_text(), re.DOTALL)
    assert examples
    for example in examples:
        (tmp_path / "example.toml").write_text(example)
        heliostat("fabric", "check", "example.toml")


@pytest.mark.parametrize("release", RELEASES)
def test_every_key_of_an_earlier_release_is_in_force_or_noted(heliostat, release):
    def keys(text):
        tables = {name: table for name, table in tomllib.loads(text).items() if isinstance(table, dict)}
        return {f"{name}.{key}" for name, table in tables.items() for key in table}

    old = ROOT / "tests" / "e2e" / f"stored_by_{release}" / "fabric.toml"
    notes = json.loads(heliostat("fabric", "check", old, "--json").stdout)["notes"]
    gone = keys(old.read_text()) - keys(heliostat("fabric", "show", old).stdout)
    assert {note.split()[0] for note in notes} == gone
