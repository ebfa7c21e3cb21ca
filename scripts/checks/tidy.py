"""Runs clang-tidy on each source named, in that order, unless it has passed before with the very same inputs.

Those inputs are clang-tidy's version, settings and arguments, the source's compile command, and the content of every
file that the source reads. Only passes are remembered, as empty files in the user's cache folder.
"""

import argparse
import functools
import hashlib
import json
import os
import shlex
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

# The compile commands are g++'s. The second flag is for libstdc++'s own stable_sort.
TIDY = ["clang-tidy-19", "--quiet", "--extra-arg=-Wno-unknown-warning-option",
        "--extra-arg=-Wno-deprecated-declarations"]
PASSED = Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache", "heliostat/tidy")


def anywhere(text: bytes) -> bytes:
    """Leaves out where the checkout is, so that another of the same code shares its passes."""
    return text.replace(os.fsencode(Path.cwd()), b"")


@functools.cache
def digest_of(path: Path) -> bytes:
    return hashlib.sha256(anywhere(os.fsencode(path) + b"\0" + path.read_bytes())).digest()


class Tidy:
    def __init__(self, build: Path, options: list[str]) -> None:
        self.command = [*TIDY, "-p", str(build), *options]
        questions = ("--version", "--dump-config")
        self.settings = b"".join(subprocess.check_output([*self.command, question]) for question in questions)
        self.entries = json.loads((build / "compile_commands.json").read_text())

    def mark_of(self, source: Path) -> Path | None:
        """The file that stands for a pass with today's inputs, if the compiler can list them."""
        entries = [entry for entry in self.entries if Path(entry["file"]) == source.resolve()]
        key = hashlib.sha256(self.settings + shlex.join(self.command).encode())
        for entry in entries:
            words = shlex.split(entry["command"])
            listed = subprocess.run([*words[: words.index("-o")], "-M", "-MT", "-", entry["file"]],
                                    cwd=entry["directory"], capture_output=True, text=True)
            if listed.returncode:
                return None
            key.update(anywhere(entry["command"].encode()))
            for name in shlex.split(listed.stdout.replace("\\\n", " "))[1:]:
                key.update(digest_of(Path(entry["directory"], name)))
        return PASSED / key.hexdigest() if entries else None

    def passes(self, source: Path) -> bool:
        mark = self.mark_of(source)
        if mark and mark.exists():
            return True
        done = subprocess.run([*self.command, source], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        if done.returncode:
            print(f"{done.stdout}clang-tidy ended with status {done.returncode} on {source}", flush=True)
        elif mark:
            mark.touch()
        return done.returncode == 0


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--build", type=Path, required=True, help="the folder of compile_commands.json")
    parser.add_argument("--checks", help="in place of those in .clang-tidy")
    parser.add_argument("--jobs", type=int, default=1)
    parser.add_argument("sources", type=Path, nargs="*")
    options = parser.parse_args()
    PASSED.mkdir(parents=True, exist_ok=True)
    tidy = Tidy(options.build, [f"--checks=-*,{options.checks}"] if options.checks else [])
    with ThreadPoolExecutor(options.jobs) as pool:
        return 0 if all(list(pool.map(tidy.passes, options.sources))) else 1


if __name__ == "__main__":
    sys.exit(main())
