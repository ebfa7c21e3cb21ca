"""The folder that holds what a run leaves, and the copy of it that outlives a run that fails."""

import os
import shutil
import subprocess
import sys
import tempfile
import time
from contextlib import suppress
from pathlib import Path

import network
from network import LabError

MARK = "made-by-the-lab"


class Record:
    """Stands in for standard output, and copies it to a file. The errors of the lab's children go only there."""

    def __init__(self, folder: Path) -> None:
        if (folder / MARK).exists():
            shutil.rmtree(folder)
        folder.mkdir(parents=True, exist_ok=True)
        if any(folder.iterdir()):
            raise LabError(f"{folder} holds files that the lab did not make")
        (folder / MARK).touch()
        self.folder = folder
        self.log = (folder / "lab.log").open("a", buffering=1)
        self.terminal = sys.stdout
        sys.stderr = os.fdopen(os.dup(2), "w", buffering=1)
        os.dup2(self.log.fileno(), 2)

    def write(self, text: str) -> int:
        self.log.write(text)
        return self.terminal.write(text)

    def flush(self) -> None:
        self.terminal.flush()

    def keep_failure(self, why: str, program: Path, racks: int) -> Path:
        """Adds the state of the cluster and of each namespace, and returns a copy that no later run replaces."""
        self.log.write(f"The lab failed: {why}\n")
        self.save("status.json", str(program), "status", "--json", "--cluster", str(self.folder / "cluster"))
        for rack in [None, *range(racks)]:
            self.save("switches.txt" if rack is None else f"rack-{rack}.txt", *network.inside(rack),
                      "sh", "-c", "ip -s link; ss -tn; nft list ruleset")
        self.save("processes.txt", "ps", "-eo", "pid,stat,args")
        prefix = f"{self.folder.name}-failed-{time.strftime('%Y%m%d-%H%M%S')}-"
        kept = Path(tempfile.mkdtemp(prefix=prefix, dir=self.folder.parent))
        subprocess.run(["cp", "-a", f"{self.folder}/.", kept], check=False)
        return kept

    def save(self, name: str, *command: str) -> None:
        with (self.folder / name).open("w") as file, suppress(OSError, subprocess.TimeoutExpired):
            subprocess.run(command, stdout=file, stderr=file, timeout=20, check=False)
