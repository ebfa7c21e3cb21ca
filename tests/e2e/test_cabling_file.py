"""An operator's own list of fibres, as the commands find it and pass it on."""

import json

import pytest

pytestmark = pytest.mark.offline

FABRIC = "tors = 24\n[demand_aware]\nspines = 4\nports = 8\ncabling = {}\n"


@pytest.fixture
def fibres(heliostat, tmp_path):
    """The list of a spread, which site/own.toml names as its own."""
    (tmp_path / "spread.toml").write_text(FABRIC.format('"spread"'))
    listed = heliostat("fabric", "cabling", "spread.toml").stdout
    (tmp_path / "site").mkdir()
    (tmp_path / "site/own.toml").write_text(FABRIC.format('"floor.csv"'))
    (tmp_path / "site/floor.csv").write_text(listed)
    return listed


def test_the_list_is_found_beside_the_fabric_file_as_a_spreadsheet_saves_it(heliostat, tmp_path, fibres):
    header, *rows = fibres.replace(",", ";").splitlines()
    (tmp_path / "site/floor.csv").write_text("\r\n".join(["\ufeffHall 2", header, *reversed(rows)]))
    assert heliostat("fabric", "cabling", "site/own.toml").stdout == fibres
    found = json.loads(heliostat("fabric", "check", "site/own.toml", "--json").stdout)["demand_aware"]
    assert (found["devices"], found["fibres"]) == (4 * 3, 4 * 24 * 2)
    assert (found["spines_per_pair"]["fewest"], found["spines_per_pair"]["most"]) == (1, 2)


def test_a_written_fabric_file_needs_no_other_file(heliostat, tmp_path, fibres):
    (tmp_path / "shown.toml").write_text(heliostat("fabric", "show", "site/own.toml").stdout)
    (tmp_path / "site/floor.csv").unlink()
    assert heliostat("fabric", "cabling", "shown.toml").stdout == fibres
    assert "there is no file site/floor.csv" in heliostat("fabric", "check", "site/own.toml", status=2).stderr


def test_a_mistake_is_named_by_the_line_of_the_list(heliostat, tmp_path, fibres):
    rows = fibres.splitlines()
    (tmp_path / "site/floor.csv").write_text("\n".join([*rows, rows[1]]))
    refusal = heliostat("fabric", "check", "site/own.toml", status=2).stderr
    assert f"floor.csv:{len(rows) + 1}: ToR 0 already has a fibre to spine 48, on line 2" in refusal


@pytest.mark.parametrize("keys, pairs, status, words", [
    ('ports = 8\ncabling = "pods"', [[0, 15]], 2, "no fibre joins their devices"),
    ("ports = 4", [[tor, (tor + 1) % 16] for tor in range(16)], 2, "take every fibre"),
    ("duplex = true", [[0, 1], [1, 2]], 2, "circuits are duplex"),
    ("duplex = true", [[0, 1]], 0, "circuits at the end: 2"),
])
def test_a_schedule_is_checked_against_the_equipment(heliostat, tmp_path, keys, pairs, status, words):
    (tmp_path / "f.toml").write_text(f"tors = 16\n[demand_aware]\n{keys}\n")
    (tmp_path / "plan.jsonl").write_text('{"version": 1}\n' + json.dumps({"at_us": 0, "spine": 48, "connect": pairs}))
    done = heliostat("schedule", "check", "plan.jsonl", "--fabric", "f.toml", status=status)
    assert words in done.stdout + done.stderr
