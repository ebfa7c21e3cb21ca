"""Lint remembers clang-tidy's passes, and no remembered pass hides a finding."""

import json
import os
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

pytestmark = [pytest.mark.offline, pytest.mark.skipif(not shutil.which("clang-tidy-19"), reason="lint installs it")]

SCRIPT = Path(__file__).resolve().parents[2] / "scripts/checks/tidy.py"
FILES = {
    ".clang-tidy": "{Checks: '-*,modernize-use-nullptr', WarningsAsErrors: '*', HeaderFilterRegex: '.*'}",
    "a.cpp": '#include "a.h"\ntypedef int Count;\n#ifdef OLD\nint* old = 0;\n#endif\n',
    "a.h": "int* excused = 0;  // NOLINT\n",
    "compile_commands.json": json.dumps([{"directory": "ROOT", "file": "ROOT/a.cpp", "command": "g++ -o o -c a.cpp"}]),
}


def checkout(folder):
    folder.mkdir()
    for name, text in FILES.items():
        (folder / name).write_text(text.replace("ROOT", str(folder)))
    return folder


def passes(folder):
    env = os.environ | {"XDG_CACHE_HOME": str(folder.parent / "cache")}
    return subprocess.run([sys.executable, SCRIPT, "--build", ".", "a.cpp"], cwd=folder, env=env).returncode == 0


def test_another_checkout_shares_a_pass(tmp_path):
    assert passes(checkout(tmp_path / "first"))
    (mark,) = (tmp_path / "cache/heliostat/tidy").iterdir()
    os.utime(mark, (0, 0))
    assert passes(checkout(tmp_path / "second"))
    assert [each.stat().st_mtime for each in mark.parent.iterdir()] == [0]


@pytest.mark.parametrize("name, old, new", [
    ("a.cpp", "#ifdef", "#ifndef"), ("a.h", "NOLINT", ""), ("a.cpp", "a.h", "missing.h"),
    (".clang-tidy", "use-nullptr", "use-using"), ("compile_commands.json", "g++", "g++ -DOLD")])
def test_a_change_to_any_input_is_read_again(tmp_path, name, old, new):
    folder = checkout(tmp_path / "tree")
    assert passes(folder)
    (folder / name).write_text((folder / name).read_text().replace(old, new))
    assert not passes(folder)
    assert not passes(folder)
