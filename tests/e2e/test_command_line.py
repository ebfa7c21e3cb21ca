"""What holds for the arguments and the output of every command."""

import os
import subprocess

import pytest

pytestmark = pytest.mark.offline


def test_a_leading_zero_does_not_mean_octal(heliostat):
    def generate(tors, seed):
        return heliostat("trace", "generate", "--seconds", 0.1, "--tors", tors, "--seed", seed).stdout

    assert generate("010", "09") == generate(10, 9)


@pytest.mark.parametrize(
    "option, value, cause",
    [
        ("--faults", "", "the value is empty"),
        ("--fabric", "", "the value is empty"),
        ("--tors", "", '"" is not a whole number'),
        ("--tors", "4.5", '"4.5" is not a whole number'),
        ("--tors", "9" * 20, "9" * 20 + " is too large"),
        ("--max-p99-ms", "nan", "nan is not a number"),
    ],
)
def test_a_value_that_says_nothing_is_refused(heliostat, option, value, cause):
    refusal = heliostat("compare", "--trace", "t.csv", "--out", "c", option, value, status=2)
    assert f"{option}: {cause}" in refusal.stderr


def test_a_group_names_its_commands_and_a_misspelt_one(heliostat):
    assert "generate" in heliostat("trace", status=2).stderr
    assert "imprt" in heliostat("trace", "imprt", status=2).stderr


@pytest.mark.parametrize(
    "arguments",
    ["compare --trace t.csv --out c --fabric f.toml f.toml --faults pipe", "cluster init hosts --fabric pipe"],
)
def test_a_pipe_that_would_be_read_twice_is_refused(heliostat, tmp_path, arguments):
    (tmp_path / "f.toml").write_text("tors = 4\n")
    (tmp_path / "hosts").write_text("127.0.0.1\n127.0.0.2\n127.0.0.3\n")
    os.mkfifo(tmp_path / "pipe")
    assert "pipe: this command reads it more than once" in heliostat(*arguments.split(), status=2).stderr


def test_control_characters_of_a_file_do_not_reach_the_terminal(heliostat, tmp_path):
    (tmp_path / "f.toml").write_text(r'"\u001b[2J" = 1')
    assert r'unknown key "\x1b[2J"' in heliostat("fabric", "show", "f.toml", status=2).stderr


@pytest.mark.parametrize("arguments", ["fabric check --tors 8", "--version"])
def test_output_that_cannot_be_written_fails_the_command(binary, arguments):
    with open("/dev/full", "w") as full:
        done = subprocess.run([binary, *arguments.split()], stdout=full, stderr=subprocess.PIPE, text=True)
    assert done.returncode == 1 and "cannot write" in done.stderr
