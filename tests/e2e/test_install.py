"""The installed program and the Debian package, away from the checkout; help and shell completion."""

import re
import subprocess

import pytest
from conftest import ROOT
from live_support import kept_promises, write_inputs


def output(*command, **options):
    done = subprocess.run(command, capture_output=True, text=True, timeout=300, **options)
    assert done.returncode == 0, done.stdout + done.stderr
    return done.stdout


def check_installation(prefix, work):
    for name in ["share/heliostat/alerts.yml", "share/heliostat/dashboard.json",
                 "share/doc/heliostat/docs/install.md", "lib/sysusers.d/heliostat.conf",
                 "lib/systemd/system/heliostat.service", "share/bash-completion/completions/heliostat",
                 "share/heliostat/tor.proto", "share/heliostat/tor_agent.py",
                 "share/heliostat/training_loop.py"]:
        assert (prefix / name).stat().st_size > 0
    assert str(ROOT) not in output("ldd", prefix / "bin" / "heliostat")
    assert "libgrpc" not in output("ldd", prefix / "bin" / "heliostat")
    work.mkdir()
    total = write_inputs(work, 1)
    output("heliostat", "run", "--gnmi", "--trace", "t.csv", "--fabric", "f.toml", "--out", "r",
           cwd=work, env={"PATH": str(prefix / "bin")})
    assert kept_promises(work / "r")["bytes"]["accepted"] == total
    assert "Chart.js" in (work / "r" / "report.html").read_text()


def test_cmake_install(binary, tmp_path):
    output("cmake", "--install", binary.parent, "--prefix", tmp_path / "my prefix")
    check_installation(tmp_path / "my prefix", tmp_path / "work")


def test_the_package(heliostat, binary, tmp_path):
    output("cpack", "--config", binary.parent / "CPackConfig.cmake", "-B", tmp_path)
    (package,) = tmp_path.glob("heliostat_*.deb")
    assert heliostat("--version").stdout == "heliostat " + output("dpkg-deb", "--field", package, "Version")
    depends = output("dpkg-deb", "--field", package, "Depends")
    assert all(name in depends for name in ["libc6", "libssl3", "libnghttp2", "libprometheus-cpp-core"])
    output("dpkg-deb", "--extract", package, tmp_path / "root")
    check_installation(tmp_path / "root" / "usr", tmp_path / "work")


def completions(heliostat, line):
    return heliostat("completion", "--line", line).stdout.split()


def test_every_command_has_examples_that_use_its_own_options(heliostat):
    commands = completions(heliostat, "heliostat ")
    assert {"run", "schedule"} <= set(commands)
    for command in commands:
        manual = heliostat(*command.split(), "--help").stdout
        if "Subcommands:" in manual:
            commands += [f"{command} {word}" for word in completions(heliostat, f"heliostat {command} ")]
            continue
        examples = re.findall(rf"heliostat {command}\b([^|&\n]*)", manual.partition("Examples:")[2])
        assert examples, command
        assert set(re.findall(r"--[a-z-]+", " ".join(examples))) <= set(completions(heliostat, f"h {command} -"))


@pytest.mark.parametrize("line, expected", [
    ("heliostat sch", ["schedule"]),
    ("heliostat schedule  p", ["pause", "pin"]),
    ("heliostat run --trace t.csv --pol", ["--policy"]),
    ("heliostat run --policy g", ["greedy"]),
    ("heliostat status --json --ch", ["--check"]),
    ("heliostat run --trace ", []),
    ("heliostat schedule apply ", []),
    ("heliostat nonsense ", []),
])
def test_bash_completes(binary, line, expected):
    script = """source <("$0" completion bash); COMP_LINE=$1 COMP_POINT=${#1}
                _heliostat "$0"; echo "${COMPREPLY[@]}" """
    assert output("bash", "-c", script, binary, line).split() == expected
