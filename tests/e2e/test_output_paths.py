"""What `--out` does with links, in every command that writes a file or a folder."""

import os
import subprocess

import pytest

FILE_COMMANDS = {
    "generate": ["trace", "generate", "drift", "--tors", "8", "--seconds", "0.1"],
    "import": ["trace", "import", "t.csv", "--format", "trace"],
    "report": ["report", "r"],
}
FOLDER_COMMANDS = {
    "rehearse": ["rehearse", "--trace", "t.csv", "--tors", "8"],
    "compare": ["compare", "--trace", "t.csv", "--tors", "8", "--policy", "none", "adaptive"],
    "run": ["run", "--trace", "t.csv", "--tors", "8"],
}
TRACE = "start_us,src,dst,bytes\n0,0,1,1000\n"


@pytest.fixture
def link(tmp_path):
    (tmp_path / "t.csv").write_text(TRACE)
    return tmp_path / "link"


@pytest.fixture(params=FILE_COMMANDS)
def file_command(request, heliostat, link):
    if request.param == "report":
        heliostat(*FOLDER_COMMANDS["rehearse"], "--out", "r")
    return FILE_COMMANDS[request.param]


def test_a_file_is_created_where_a_dangling_link_points(heliostat, tmp_path, link, file_command):
    link.symlink_to("target")
    heliostat(*file_command, "--out", "link")
    heliostat(*file_command, "--out", "plain")
    assert link.is_symlink()
    assert (tmp_path / "target").read_bytes() == (tmp_path / "plain").read_bytes()


def test_a_link_to_a_closed_standard_output_is_refused(binary, tmp_path, link, file_command):
    link.symlink_to("/proc/self/fd/1")
    before = sorted(tmp_path.iterdir())
    done = subprocess.run([binary, *file_command, "--out", "link"], cwd=tmp_path, stderr=subprocess.PIPE,
                          text=True, preexec_fn=lambda: os.close(1), timeout=60)
    assert done.returncode == 2 and "link: is standard output, which is closed" in done.stderr
    assert link.is_symlink() and sorted(tmp_path.iterdir()) == before
    assert (tmp_path / "t.csv").read_text() == TRACE


def test_what_is_printed_to_a_closed_stream_lands_in_no_file(binary, heliostat, tmp_path, link):
    command = [*FOLDER_COMMANDS["rehearse"], "--out"]
    heliostat(*command, "open")
    subprocess.run([binary, *command, "closed"], cwd=tmp_path, preexec_fn=lambda: os.closerange(0, 3), timeout=60)
    for name in ["flows.csv", "circuits.csv", "schedule.jsonl", "timeseries.csv"]:
        assert (tmp_path / "closed" / name).read_bytes() == (tmp_path / "open" / name).read_bytes()


@pytest.mark.parametrize("out", ["link", "link/", "link/deeper"])
@pytest.mark.parametrize("name", FOLDER_COMMANDS)
def test_a_dangling_link_is_refused_as_a_folder(heliostat, tmp_path, link, name, out):
    link.symlink_to("unmounted")
    refusal = heliostat(*FOLDER_COMMANDS[name], "--out", out, status=2).stderr
    assert "link: is a link to unmounted, which is not an existing folder" in refusal
    assert link.is_symlink() and not (tmp_path / "unmounted").exists()
