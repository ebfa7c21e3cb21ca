"""What `--out` does with links and with files that exist, in every command that writes a file or a folder."""

import json
import os
import shutil
import signal
import subprocess
import tarfile
from contextlib import contextmanager
from pathlib import Path

import pytest

from live_support import wait_until
from stored_support import RELEASES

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


@pytest.mark.parametrize("name", ["flows.csv", "settings.toml", "schedule.jsonl", "summary.json", "nodes.log"])
@pytest.mark.parametrize("command", ["rehearse", "run"])
def test_a_users_file_is_not_replaced_by_results(heliostat, tmp_path, link, command, name):
    (tmp_path / name).write_text("version = 1\ntors = 8\n")
    before = sorted(tmp_path.iterdir())
    assert f"{name}: the results would replace this file" in heliostat(
        *FOLDER_COMMANDS[command], "--out", ".", status=2).stderr
    assert sorted(tmp_path.iterdir()) == before and (tmp_path / name).read_text() == "version = 1\ntors = 8\n"


def test_a_users_file_is_not_replaced_by_a_named_output(heliostat, tmp_path, file_command):
    (tmp_path / "mine").write_text("firstSeen,duration\n")
    assert "mine: this file is not" in heliostat(*file_command, "--out", "mine", status=2).stderr
    assert (tmp_path / "mine").read_text() == "firstSeen,duration\n"
    for _ in range(2):
        heliostat(*file_command, "--out", "new")


OUR_HEADER = "start_us,src,dst,bytes,duration_us\n"


@pytest.mark.parametrize("rows", ["", "0,0,1,1000,0\n0,2,3,5,0\n"])  # A part of what is imported, and more.
@pytest.mark.parametrize("name", ["generate", "import"])
def test_a_trace_with_our_header_is_not_taken_for_ours(heliostat, tmp_path, link, name, rows):
    (tmp_path / "mine").write_text(OUR_HEADER + rows)
    before = sorted(tmp_path.iterdir())
    assert "mine: this file is not a trace" in heliostat(*FILE_COMMANDS[name], "--out", "mine", status=2).stderr
    assert (tmp_path / "mine").read_text() == OUR_HEADER + rows and sorted(tmp_path.iterdir()) == before


@pytest.mark.parametrize("option, header", [("--out", OUR_HEADER), ("--notices", "notice_us," + OUR_HEADER)])
def test_a_trace_and_its_notices_are_refused_together(heliostat, tmp_path, option, header):
    (tmp_path / "mine").write_text(header)
    other = "--notices" if option == "--out" else "--out"
    heliostat("trace", "generate", "training", "--tors", "8", option, "mine", other, "other", status=2)
    assert os.listdir(tmp_path) == ["mine"] and (tmp_path / "mine").read_text() == header


def test_a_named_output_is_replaced_until_it_is_edited(heliostat, tmp_path, file_command):
    heliostat(*file_command, "--out", "out")
    with open(tmp_path / "out", "a") as out:
        out.write("99,0,1,5,0\n")
    assert "out: this file is not" in heliostat(*file_command, "--out", "out", status=2).stderr
    assert (tmp_path / "out").read_text().endswith("99,0,1,5,0\n")


def test_our_trace_gives_way_to_another_and_a_copy_only_to_the_same(heliostat, tmp_path):
    def generate(seed, out, status=0):
        heliostat(*FILE_COMMANDS["generate"], "--seed", seed, "--out", out, status=status)
        return (tmp_path / out).read_bytes()

    first = generate(1, "ours")
    (tmp_path / "copy").write_bytes(first)  # As an earlier release left it.
    assert generate(2, "ours") != first
    assert generate(2, "copy", status=2) == generate(1, "copy") == first
    assert sorted(path.name for path in tmp_path.glob("[!.]*")) == ["copy", "ours"]


def test_our_trace_is_known_on_a_file_system_without_attributes(binary, tmp_path):
    def on_ramfs(script):
        mounted = f'mount -t ramfs none "$PWD" && cd "$PWD" && {script}'
        command = ["unshare", "--map-root-user", "--mount", "sh", "-c", mounted, binary, *FILE_COMMANDS["generate"]]
        return subprocess.run(command, cwd=tmp_path, timeout=60).returncode

    if on_ramfs("true") != 0:
        pytest.skip("needs namespaces")
    twice = '"$0" "$@" --out t && "$0" "$@" --seed 2 --out t'
    assert on_ramfs(twice) == 0
    assert on_ramfs(f"echo 0,0,1,5,0 >mine && {twice} && cat mine >>t && {twice}") == 2


def test_a_users_flows_with_our_header_are_not_taken_for_results(heliostat, tmp_path, link):
    (tmp_path / "flows.csv").write_text("line,src,dst,bytes,start_us,completion_us\n2,0,1,5,0,9\n")
    assert "flows.csv" in heliostat(*FOLDER_COMMANDS["rehearse"], "--out", ".", status=2).stderr


def test_notices_and_capacity_spare_a_users_file(heliostat, tmp_path, link):
    (tmp_path / "capacity.json").write_text("{}")
    heliostat("trace", "generate", "training", "--tors", "8", "--notices", "capacity.json", status=2)
    heliostat("capacity", "--trace", "t.csv", "--tors", "8", "--out", ".", status=2)
    assert (tmp_path / "capacity.json").read_text() == "{}"


def test_files_that_the_command_does_not_write_are_left_alone(heliostat, tmp_path, link):
    (tmp_path / "flows.csv").write_text("mine")
    for _ in range(2):
        heliostat(*FOLDER_COMMANDS["compare"], "--out", ".")
    assert (tmp_path / "flows.csv").read_text() == "mine"


def test_results_and_a_capacity_search_can_share_a_folder(heliostat, tmp_path, link):
    heliostat(*FILE_COMMANDS["generate"], "--out", "load.csv")
    for _ in range(2):
        heliostat(*FOLDER_COMMANDS["rehearse"], "--out", "r")
        heliostat("capacity", "--trace", "load.csv", "--tors", "8", "--out", "r")


@pytest.mark.parametrize("first, name", [("run", "settings.toml"), ("rehearse", "report.html")])
def test_results_are_replaced_until_one_is_edited(heliostat, tmp_path, link, first, name):
    for command in [first, "compare", "rehearse", "rehearse"]:
        heliostat(*FOLDER_COMMANDS[command], "--out", "r")
        heliostat("report", "r")
    with open(tmp_path / "r" / name, "a") as edited:
        edited.write("# An hour's work.\n")
    assert name in heliostat(*FOLDER_COMMANDS["rehearse"], "--out", "r", status=2).stderr
    assert (tmp_path / "r/summary.json").exists()


def edit(path):
    """Saves a new file under the old name, as most editors do, and returns its text."""
    text = path.read_text() + "# An hour's work.\n"
    path.unlink()
    path.write_text(text)
    return text


@contextmanager
def long_rehearsal(binary, folder):
    """Writes in r, and is killed at the end. It heeds signals even if a script started the tests with them ignored."""
    (folder / "long.csv").write_text("start_us,src,dst,bytes,duration_us\n0,0,1,1000000000000,86400000000\n")
    with subprocess.Popen(["env", "--default-signal", binary, "rehearse", "--trace", "long.csv", "--tors", "8",
                           "--out", "r", "--threads", "1"], cwd=folder) as process:
        try:
            wait_until(lambda: list((folder / "r").glob("*.partial-*")))
            yield process
        finally:
            process.kill()


@pytest.mark.parametrize("name", ["schedule.jsonl", "settings.toml", "flows.csv", "report.html"])
@pytest.mark.parametrize("folder", ["finished", "killed", "copied"])
def test_an_edited_result_is_never_replaced(binary, heliostat, tmp_path, link, folder, name):
    heliostat(*FOLDER_COMMANDS["rehearse"], "--out", "r" if folder == "finished" else "first")
    if folder == "killed":
        with long_rehearsal(binary, tmp_path):
            shutil.copyfile(tmp_path / "first" / name, tmp_path / "r" / name)
    if folder == "copied":
        shutil.copytree(tmp_path / "first", tmp_path / "r", ignore=shutil.ignore_patterns(".*"),
                        copy_function=shutil.copyfile)
    text = edit(tmp_path / "r" / name)
    before = sorted((tmp_path / "r").iterdir())
    assert "the results would replace this file" in heliostat(
        *FOLDER_COMMANDS["rehearse"], "--out", "r", status=2).stderr
    assert (tmp_path / "r" / name).read_text() == text and sorted((tmp_path / "r").iterdir()) == before


def test_a_page_is_known_in_a_copy_and_so_is_an_edit_of_it(heliostat, tmp_path, link):
    for out in ["first", "second"]:
        heliostat(*FOLDER_COMMANDS["rehearse"], "--out", out)
    shutil.copyfile(tmp_path / "first/report.html", tmp_path / "copy.html")
    heliostat("report", "first", "second", "--out", "copy.html")
    assert not list(tmp_path.glob("copy.html?*"))
    text = edit(tmp_path / "copy.html")
    heliostat("report", "first", "--out", "copy.html", status=2)
    assert (tmp_path / "copy.html").read_text() == text


def test_a_whole_copy_of_a_folder_is_replaced_like_the_original(heliostat, tmp_path, link):
    heliostat(*FOLDER_COMMANDS["rehearse"], "--out", "first")
    shutil.copytree(tmp_path / "first", tmp_path / "r", copy_function=shutil.copyfile)
    heliostat(*FOLDER_COMMANDS["rehearse"], "--out", "r")
    assert sorted(os.listdir(tmp_path / "r")) == sorted(os.listdir(tmp_path / "first"))


def unpack_results(version, folder):
    with tarfile.open(Path(__file__).parent / f"stored_by_{version}/results.tar.gz") as stored:
        stored.extractall(folder)


def test_results_that_have_no_checksums_are_set_aside(heliostat, tmp_path, link):
    unpack_results("0.4.0", tmp_path)
    texts = {name: edit(tmp_path / "run" / name) for name in ["schedule.jsonl", "settings.toml", "report.html"]}
    (tmp_path / "run/settings.toml.earlier").write_text("mine")
    heliostat("report", "run")
    heliostat(*FOLDER_COMMANDS["rehearse"], "--out", "run")
    for name, text in texts.items():
        assert text in [kept.read_text() for kept in (tmp_path / "run").glob(f"{name}.earlier*")]
    assert (tmp_path / "run/settings.toml.earlier").read_text() == "mine"


@pytest.mark.parametrize("version", RELEASES)
def test_results_of_earlier_releases_are_read_and_replaced(heliostat, tmp_path, link, version):
    unpack_results(version, tmp_path)
    heliostat("report", "run", "compare", "--out", "both.html")
    for command in ["run", "compare"]:
        heliostat(*FOLDER_COMMANDS[command], "--out", command)


@pytest.mark.parametrize("edited", [False, True])
def test_a_page_with_the_seal_of_release_0_5_is_replaced_unless_edited(heliostat, tmp_path, link, edited):
    """That release put a page's bare checksum beside it, and left it out of the folder's list."""
    heliostat(*FOLDER_COMMANDS["rehearse"], "--out", "r")
    page, listed = tmp_path / "r/report.html", tmp_path / "r/.heliostat-results"
    seal, html = page.read_bytes().split(b"\n", 1)
    page.unlink()
    page.write_bytes(html + b"mine" * edited)
    (tmp_path / "r/.report.html.heliostat").write_bytes(seal.split()[2])
    listed.write_text("".join(line for line in listed.read_text().splitlines(True) if "report" not in line))
    heliostat(*FILE_COMMANDS["generate"], "--out", page, status=2)
    heliostat(*FOLDER_COMMANDS["rehearse"], "--out", "r", status=2 * edited)


@pytest.mark.parametrize("second", FOLDER_COMMANDS)
def test_a_folder_takes_one_run_at_a_time_and_another_after_a_kill(binary, heliostat, tmp_path, link, second):
    with long_rehearsal(binary, tmp_path):
        assert "another run is writing here" in heliostat(*FOLDER_COMMANDS[second], "--out", "r", status=1).stderr
    heliostat(*FOLDER_COMMANDS[second], "--out", "r")
    assert not list((tmp_path / "r").glob("*.partial-*"))


@pytest.mark.parametrize("number", [signal.SIGINT, signal.SIGTERM, signal.SIGHUP])
def test_a_rehearsal_that_is_stopped_leaves_no_drafts(binary, tmp_path, number):
    with long_rehearsal(binary, tmp_path) as process:
        process.send_signal(number)
        assert process.wait() == -number
    assert not list(tmp_path.rglob("*.partial-*"))


def test_an_import_that_is_stopped_leaves_no_draft(binary, tmp_path):
    words = [binary, "trace", "import", "/dev/stdin", "--format", "htsim", "--out", "new.csv"]
    with subprocess.Popen(words, cwd=tmp_path, stdin=subprocess.PIPE) as process:
        wait_until(lambda: list(tmp_path.glob("*.partial-*")))
        process.terminate()
        process.wait()
    assert not list(tmp_path.glob("new.csv*"))


def test_a_copy_of_a_capacity_search_is_replaced_like_the_original(heliostat, tmp_path):
    heliostat(*FILE_COMMANDS["generate"], "--out", "load.csv")
    search = ["capacity", "--trace", "load.csv", "--tors", "8", "--policy"]
    heliostat(*search, "none", "--out", "first")
    shutil.copytree(tmp_path / "first", tmp_path / "r", copy_function=shutil.copyfile)
    heliostat(*search, "adaptive", "--out", "r")
    assert "adaptive" in (tmp_path / "r/capacity.json").read_text()


def files_in(folder):
    return {file: file.read_bytes() for file in folder.rglob("*") if file.is_file()}


@pytest.mark.parametrize("number", [signal.SIGTERM, signal.SIGKILL])
def test_a_comparison_that_fails_keeps_the_earlier_one_whole(binary, heliostat, tmp_path, link, number):
    """The second candidate's schedule goes on for a day, so the first has ended when the signal comes."""
    heliostat(*FOLDER_COMMANDS["compare"], "--out", "c")
    earlier = files_in(tmp_path / "c")
    (tmp_path / "long.jsonl").write_text('{"version": 1, "staged": false}\n' + "".join(
        json.dumps({"at_us": 2_000_000 * step, "spine": 48, "disconnect" if step % 2 else "connect": [[0, 1]]}) + "\n"
        for step in range(40_000)))
    with subprocess.Popen([binary, "compare", "--trace", "t.csv", "--tors", "8", "--out", "c", "--threads", "1",
                           "--policy", "greedy", "--schedule", "long.jsonl"], cwd=tmp_path) as process:
        try:
            wait_until(lambda: list((tmp_path / "c/2").rglob("*.partial-*")))
        finally:
            process.send_signal(number)
    assert process.returncode != 0
    assert {file: file.read_bytes() for file in earlier} == earlier
    heliostat("report", "c", "--out", "earlier.html")
    heliostat(*FOLDER_COMMANDS["compare"], "--out", "c")
    assert files_in(tmp_path / "c").keys() == earlier.keys()


@pytest.mark.parametrize("command, name", [("rehearse", "settings.toml"), ("compare", "settings.toml"),
                                           ("compare", "1/settings.toml")])
@pytest.mark.parametrize("had_results", [True, False])
def test_a_file_that_is_edited_during_a_run_is_set_aside(binary, heliostat, tmp_path, command, name, had_results):
    heliostat("trace", "generate", "drift", "--tors", 32, "--seconds", 2, "--out", "t.csv")
    words = [command, "--trace", "t.csv", "--tors", "32", "--policy", "adaptive", "--threads", "1", "--out", "c"]
    if had_results:
        heliostat(*words)

    def stopped_in_mid_run():
        process.send_signal(signal.SIGSTOP)
        os.waitpid(process.pid, os.WUNTRACED)
        return list(tmp_path.rglob("*.partial-*")) or process.send_signal(signal.SIGCONT)

    with subprocess.Popen([binary, *words], cwd=tmp_path) as process:
        try:
            wait_until(stopped_in_mid_run)
            with (tmp_path / "c" / name).open("a") as file:
                file.write("# Mine\n")
        finally:
            process.send_signal(signal.SIGCONT)
    assert process.returncode == 0
    assert [str(file.relative_to(tmp_path / "c")) for file in tmp_path.rglob("*.earlier")] == [f"{name}.earlier"]
    assert (tmp_path / "c" / f"{name}.earlier").read_text().endswith("# Mine\n")
