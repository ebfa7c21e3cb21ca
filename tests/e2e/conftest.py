"""Fixtures for tests that drive the built program as a user would."""

import contextlib
import os
import shutil
import subprocess
import tempfile
from pathlib import Path

import pytest
from live_support import write_inputs
from machines_support import Machines
from operator_support import Rig
from selenium import webdriver
from selenium.webdriver.chrome.service import Service

ROOT = Path(__file__).resolve().parents[2]
FAILED_TESTS = ROOT / "build" / "failed-tests"
BROWSER_FLAGS = [
    "--headless",
    "--disable-gpu",
    "--disable-quic",
    "--no-first-run",
    "--disable-background-networking",
    "--disable-component-update",
    "--disable-sync",
    "--window-size=1320,900",
]
CLUSTER_FIXTURES = {"local", "rig", "start", "machines"}


def pytest_configure(config):
    for marker in ("offline: no clock affects the file's tests, so they may run beside compilers",
                   "live: needs cores of its own, as does every test whose file is not marked offline",
                   "cores(count): the cores that the file's live tests get, in place of two",
                   "alone: nothing else runs beside the file's live tests"):
        config.addinivalue_line("markers", marker)


@pytest.hookimpl(tryfirst=True)
def pytest_collection_modifyitems(items):
    """Marks the live tests before `-m` chooses among them."""
    for item in items:
        if not item.get_closest_marker("offline") or CLUSTER_FIXTURES.intersection(item.fixturenames):
            item.add_marker("live")


def keep_files_of(item):
    """Copies the folders that a test was given, as pytest deletes them a few runs later."""
    base = item.config._tmp_path_factory.getbasetemp()
    given = [value for value in item.funcargs.values() if isinstance(value, Path) and base in value.parents]
    FAILED_TESTS.mkdir(parents=True, exist_ok=True)
    kept = Path(tempfile.mkdtemp(prefix=f"{item.originalname}-", dir=FAILED_TESTS))
    for folder in {path.relative_to(base).parts[0] for path in given}:
        # Sockets cannot be copied, and a cluster that still runs may delete a file.
        with contextlib.suppress(shutil.Error):
            shutil.copytree(base / folder, kept / folder, symlinks=True)
    return kept


@pytest.hookimpl(hookwrapper=True, tryfirst=True)
def pytest_runtest_makereport(item):
    report = (yield).get_result()
    if report.failed and item.funcargs:
        report.sections.append(("Its records and logs are kept in", str(keep_files_of(item))))


@pytest.fixture(scope="session")
def binary():
    return Path(os.environ.get("HELIOSTAT", ROOT / "build" / "heliostat")).resolve()


@pytest.fixture
def heliostat(binary, tmp_path, request):
    """Runs a command in the test's own folder, and checks its exit status."""

    def run(*args, status=0, timeout=300):
        if status == 0 and args and args[0] in ("up", "run") and "--help" not in args:
            assert request.node.get_closest_marker("live"), "a test that starts a cluster needs pytest.mark.live"
        done = subprocess.run(
            [binary, *map(str, args)], cwd=tmp_path, capture_output=True, text=True, timeout=timeout
        )
        assert done.returncode == status, done.stdout + done.stderr
        return done

    return run


@pytest.fixture
def local(heliostat, tmp_path):
    write_inputs(tmp_path, 1)
    heliostat("up", "--fabric", "f.toml")
    yield tmp_path / "heliostat-cluster"
    heliostat("down")


@pytest.fixture
def rig(heliostat, binary, tmp_path):
    write_inputs(tmp_path, 1)
    heliostat("up", "--fabric", "f.toml", "--no-restart")
    made = Rig(heliostat, binary, tmp_path / "heliostat-cluster")
    yield made
    made.close()
    heliostat("down")


@pytest.fixture
def start(heliostat, binary, tmp_path):
    """Starts a cluster from the text of a fabric file and further options of `up`, and returns its Rig."""
    with contextlib.ExitStack() as stack:
        def up(fabric, *options):
            (tmp_path / "f.toml").write_text(fabric)
            heliostat("up", "--fabric", "f.toml", *options)
            stack.callback(heliostat, "down")
            return stack.enter_context(contextlib.closing(Rig(heliostat, binary, tmp_path / "heliostat-cluster")))

        yield up


@pytest.fixture
def machines(heliostat, binary, tmp_path):
    made = Machines(heliostat, binary, tmp_path)
    yield made
    made.stop()


@pytest.fixture(scope="module")
def browser():
    options = webdriver.ChromeOptions()
    options.binary_location = shutil.which("chromium")
    # Chromium's sandbox does not start for root.
    for flag in BROWSER_FLAGS + (["--no-sandbox"] if os.geteuid() == 0 else []):
        options.add_argument(flag)
    with webdriver.Chrome(service=Service(shutil.which("chromedriver")), options=options) as driver:
        yield driver
