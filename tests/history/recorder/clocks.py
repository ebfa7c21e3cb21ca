"""Gives each node a wrong clock of its own, through a preloaded library. The machine's clock is never touched."""

import mmap
import subprocess
import time
from pathlib import Path

# The 64-bit fields of a clock's file, as wrong_clock.c has them.
ORIGIN_NS, DRIFT_PPM, UPTIME_NS, DATE_NS, WAS_READ, PLANNER_WAIT_US = range(6)
FILE_BYTES = 48
LONGEST_UPTIME_S = 400 * 86400


class Clocks:
    def __init__(self, log, folder, rng, drift_percent):
        folder.mkdir()
        self._log = log
        self._folder = folder.resolve()
        self._rng = rng
        self._drift_percent = drift_percent
        self._clocks = {}
        source = Path(__file__).with_name("wrong_clock.c")
        subprocess.run(["cc", "-O2", "-shared", "-fPIC", "-o", folder / "wrong_clock.so", source], check=True)

    def draw_drift(self):
        """Every clock is as fast or as slow as it may be."""
        return self._rng.choice((-1, 1)) * self._drift_percent / 100

    def prefix(self, name):
        """The words that start a node with its clock. The rate and the date outlast a restart."""
        path = self._folder / name
        if name not in self._clocks:
            path.write_bytes(bytes(FILE_BYTES))
            with path.open("r+b") as file:
                clock = self._clocks[name] = memoryview(mmap.mmap(file.fileno(), 0)).cast("q")
            clock[ORIGIN_NS] = time.clock_gettime_ns(time.CLOCK_BOOTTIME)
            clock[DRIFT_PPM] = round(self.draw_drift() * 10**6)
            clock[UPTIME_NS] = self._rng.randrange(LONGEST_UPTIME_S * 10**9)
            self.set_date(name, 0)
        return ["env", f"LD_PRELOAD={self._folder / 'wrong_clock.so'}", f"WRONG_CLOCK={path}"]

    def set_date(self, name, error_s):
        start = time.time()
        clock = self._clocks[name]
        clock[DATE_NS] = round(error_s * 10**9)
        self._log.add("clock", start, node=name, drift_ppm=clock[DRIFT_PPM], date_error_s=error_s)

    def slow_planners(self, wait_s):
        for clock in self._clocks.values():
            clock[PLANNER_WAIT_US] = round(wait_s * 10**6)

    def require_use(self):
        if unread := [name for name, clock in self._clocks.items() if not clock[WAS_READ]]:
            raise RuntimeError(f"these nodes did not read the clock that they were given: {unread}")
