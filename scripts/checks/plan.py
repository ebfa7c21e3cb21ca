"""Every check, as jobs for the queue. Commands run in the root of the source tree."""

import os
import re
import sys
from collections.abc import Callable, Iterator
from pathlib import Path

from job_queue import Job

CORES = len(os.sched_getaffinity(0))
HALF = (CORES + 1) // 2
QUARTER = (CORES + 3) // 4
ALONE = sys.maxsize
# Work with no time limit yields to the tests, whose commands have one.
YIELDING = "nice -n 5"
# g++ then collects its garbage only beyond 1 GiB, which saves a seventh of its time. See journal/ci-queue.md.
# The rest keeps the checkout's path out of what ccache compares, so that a fresh clone finds what another compiled.
COMPILER = ('CXXFLAGS="$CXXFLAGS --param=ggc-min-heapsize=1048576 -fmacro-prefix-map=\'$PWD/=\'" '
            'CCACHE_BASEDIR="$PWD" CCACHE_NOHASHDIR=1')
# Files in each unit of a sanitized build. As one unit, tests/sim takes nine minutes, for which all else must wait.
SANITIZED_BATCH = 20
PYTEST = "/usr/bin/python3 -m pytest -q"
NO_TEST_WAS_CHOSEN = 5
NO_NAMESPACES = 77

# The folders of unit tests that use real sockets and clocks.
LIVE_FOLDERS = {"drivers", "live"}
# These simulate a cluster on one thread, where there is no race to find. The thread sanitizer would make them take
# thirty times as long, so it takes only those of their tests that have "Threads" in their names.
SIMULATIONS = {"consensus", "controller", "data_plane", "faults", "planner", "sim"}
SLOW_FOLDERS = {"data_plane", "faults", "fuzz", "planner", "sim"}

BUILD = Job("build", f"{COMPILER} {YIELDING} scripts/build --tests", CORES, makes=Path("build/heliostat"))


def test_folders() -> list[str]:
    return sorted(path.parent.name for path in Path("tests").glob("*/CMakeLists.txt"))


def unit_job(prefix: str, build: Job, folder: str, tree: str, options: str = "") -> Job:
    command = f'ctest --test-dir {tree}/tests/{folder} --parallel "$JOBS" --output-on-failure --no-tests=error{options}'
    live = folder in LIVE_FOLDERS
    cores = 4 if live else QUARTER if folder in SLOW_FOLDERS else 2
    background = folder in SIMULATIONS and build is not BUILD  # Sanitizers make these take minutes.
    return Job(f"{prefix} {folder}", command, cores, live, after=build, background=background)


def unit() -> Iterator[Job]:
    return (unit_job("unit", BUILD, folder, "build") for folder in test_folders())


def live_cores(path: Path) -> int:
    text = path.read_text()
    declared = re.search(r"mark\.cores\((\d+)\)", text)
    return ALONE if "mark.alone" in text else int(declared[1]) if declared else 2


def end_to_end() -> Iterator[Job]:
    """tests/e2e/conftest.py defines the marks. Each test is either live or not, so a file's two jobs miss none."""
    for path in sorted(Path("tests/e2e").glob("test_*.py")):
        name, cores = path.stem.removeprefix("test_"), live_cores(path)
        if "mark.offline" in path.read_text():
            yield Job(f"e2e {name}", f"{PYTEST} {path} -m 'not live'", 2, after=BUILD)
            yield Job(f"e2e {name}, live", f"{PYTEST} {path} -m live", cores, live=True, after=BUILD,
                      skipped_with=NO_TEST_WAS_CHOSEN)
        else:
            yield Job(f"e2e {name}", f"{PYTEST} {path}", cores, live=True, after=BUILD)


def sanitized(name: str, sanitizers: str, folders: dict[str, str]) -> Iterator[Job]:
    """`folders` gives the further options of ctest for each folder of tests to run."""
    tree = f"build-{name}"
    targets = " ".join(f"tests/{folder}/all" for folder in folders)
    # It does not yield, since the slowest tests wait for it.
    build = Job(f"build {name}",
                f"export {COMPILER} && cmake -S . -B {tree} -G Ninja --log-level=WARNING -DCMAKE_UNITY_BUILD=ON "
                f"-DCMAKE_UNITY_BUILD_BATCH_SIZE={SANITIZED_BATCH} -DHELIOSTAT_TESTS=ON "
                f"-DHELIOSTAT_SANITIZE={sanitizers} && "
                f'ninja -C {tree} -j "$JOBS" -k 0 heliostat {targets}',
                HALF, makes=Path(tree, "heliostat"))
    for folder, options in folders.items():
        yield unit_job(name, build, folder, tree, options)
    program = f"HELIOSTAT={tree}/heliostat {PYTEST} tests/e2e"
    for engine in ("rehearse", "fast_engine"):
        test = f"test_{engine}.py::test_results_are_the_same_on_any_number_of_threads"
        yield Job(f"{name} {engine}", f"{program}/{test}", 4, after=build)
    for kind, test in (("run", "test_a_run_accounts_for_the_trace_and_cleans_up"),
                       ("agent thread", "test_a_host_with_an_agent_thread_keeps_the_promises[isolate-heal]")):
        yield Job(f"{name} {kind}", f"{program}/'test_live_run.py::{test}'", 8, live=True, after=build)


def address() -> Iterator[Job]:
    return sanitized("address", "address,undefined", dict.fromkeys(test_folders(), ""))


def thread() -> Iterator[Job]:
    folders = {}
    for folder in test_folders():
        sources = Path("tests", folder).glob("*.cpp")
        if folder not in SIMULATIONS:
            folders[folder] = ""
        elif any(re.search(r"\bTEST\w*\([^)]*Threads", path.read_text()) for path in sources):
            folders[folder] = " --tests-regex Threads"
    return sanitized("thread", "thread", folders)


def seeds() -> Iterator[Job]:
    yield Job("seeds", 'build/fault_sim --seeds 5000 --jobs "$JOBS"', HALF, after=BUILD, background=True)


def mutants() -> Iterator[Job]:
    yield Job("mutants", f'{YIELDING} tests/mutants/run.py --part simulated --jobs "$JOBS"', HALF, after=BUILD)
    yield Job("mutants, live", "tests/mutants/run.py --part live", 8, live=True, after=BUILD)


def debug() -> Iterator[Job]:
    command = f"HELIOSTAT=build/heliostat {COMPILER} {YIELDING} scripts/check-debug-build"
    yield Job("debug", command, QUARTER, after=BUILD)


def lint() -> Iterator[Job]:
    yield Job("lint", "scripts/lint", HALF, background=True)


def spec() -> Iterator[Job]:
    yield Job("spec", "spec/check", QUARTER, background=True)


def lab() -> Iterator[Job]:
    for name, options in (("lab", "--seconds 5 --upgrade-to build/heliostat-next"),
                          ("lab-cabled", "--cabled --no-faults --seconds 3")):
        yield Job(name, f'HELIOSTAT="$PWD/build/heliostat" scripts/lab {options} --out build/{name}', 8, live=True,
                  after=BUILD, skipped_with=NO_NAMESPACES)


GROUPS: dict[str, Callable[[], Iterator[Job]]] = {
    "unit": unit, "e2e": end_to_end, "address": address, "thread": thread, "seeds": seeds, "mutants": mutants,
    "debug": debug, "lint": lint, "spec": spec, "lab": lab}
