"""The manual: its examples run, its commands and options exist, and its links lead somewhere."""

import re
from urllib.parse import urlsplit

import pytest
from conftest import ROOT
from manual import PAGES, anchors, run_examples, tokens

pytestmark = pytest.mark.cores(8)  # Its examples start clusters of 75 processes.

# test_failures_of_scale.py runs docs/rehearsal.md. The pages of measurements need whole machines.
RUNNABLE = ["access", "cabling", "capacity", "cluster", "configuration", "equipment", "file-formats", "importing",
            "monitoring", "notices", "looking-ahead", "internals/packet-engine", "maintenance", "operating",
            "reservations", "results", "switches", "tor-protocol", "jobs", "buying"]
INSTALLED = ["README.md", "LICENSE", "docs"]
MANUAL = [page for page in PAGES if page != "CONTRIBUTING.md"]


def code(page):
    return "\n".join(token.content for token in tokens(page, "fence", "code_block", "code_inline"))


@pytest.mark.parametrize("page", ["README.md", *(f"docs/{name}.md" for name in RUNNABLE)])
def test_the_examples_run(page, binary, tmp_path):
    run_examples(page, binary, tmp_path)


@pytest.mark.parametrize("page", PAGES)
def test_every_command_and_option_exists(page, heliostat):
    for call in re.findall(r"(?m)(?:^|[ (/])heliostat ([a-z][^|&;#)\n]*)", code(page)):
        command = []
        for word in call.split():
            choices = heliostat("completion", "--line", " ".join(["heliostat", *command, ""])).stdout.split()
            if "Subcommands:" not in heliostat(*command, "--help").stdout:
                break
            assert word in choices, call
            command.append(word)
        options = heliostat("completion", "--line", " ".join(["heliostat", *command, "-"])).stdout.split()
        assert set(re.findall(r"--[a-z0-9-]+", call)) <= {"--help", *options}, call


@pytest.mark.parametrize("page", PAGES)
def test_every_path_in_the_tree_exists(page):
    folders = "bench|docs|journal|packaging|scripts|spec|src|tests|web"
    paths = re.findall(rf"(?m)(?:^| )((?:{folders})/[\w./*-]*)", code(page))
    assert [path for path in paths if not path.endswith("NAME") and not any(ROOT.glob(path))] == []


@pytest.mark.parametrize("page", PAGES)
def test_every_link_leads_somewhere(page):
    for token in tokens(page, "link_open", "image"):
        link = urlsplit(token.attrGet("href") or token.attrGet("src"))
        if not link.scheme:
            target = (ROOT / page).parent / link.path if link.path else ROOT / page
            assert target.exists(), link.path
            assert not link.fragment or link.fragment in anchors(target), link.geturl()


@pytest.mark.parametrize("page", MANUAL)
def test_the_installed_manual_stands_without_the_source(page):
    links = [urlsplit(token.attrGet("href")) for token in tokens(page, "link_open")]
    targets = [((ROOT / page).parent / link.path).resolve() for link in links if link.path and not link.scheme]
    assert [target for target in targets if target.relative_to(ROOT).parts[0] not in INSTALLED] == []
    if re.search(r"(?m)(?:^| )(?:bench|build|journal|scripts|spec|src|tests)/", code(page)):
        assert "checkout" in (ROOT / page).read_text(), "say that this needs a checkout"


@pytest.mark.parametrize("page", ["README.md", "docs/known-issues.md"])
def test_every_listed_bug_has_a_record_and_a_test(page):
    checks = [*ROOT.glob("tests/**/*_test.cpp"), *ROOT.glob("tests/**/test_*.py"), *ROOT.glob("spec/*.pml")]
    tested = {number for path in checks for number in re.findall(r"\b[Bb]ug (\d+)", path.read_text())}
    recorded = {path.name.split("-")[0].lstrip("0") for path in ROOT.glob("journal/bugs/*.md")}
    listed = set(re.findall(r"(?m)^\| (\d+) \| [A-Z`]", (ROOT / page).read_text()))
    assert listed
    assert listed - (tested & recorded) == set()


def test_the_readme_links_to_every_page():
    assert set(MANUAL) - {token.attrGet("href") for token in tokens("README.md", "link_open")} == {"README.md"}
