"""Reads the project's Markdown pages, and runs their examples."""

import os
import re
import subprocess
import tempfile

from conftest import ROOT
from markdown_it import MarkdownIt

PAGES = ["README.md", "CONTRIBUTING.md",
         *sorted(str(page.relative_to(ROOT)) for page in ROOT.glob("docs/**/*.md"))]


def tokens(page, *kinds):
    """The page's blocks and spans of these kinds, in order."""
    blocks = MarkdownIt().enable("table").parse((ROOT / page).read_text())
    return [token for block in blocks for token in block.children or [block] if token.type in kinds]


def anchors(page):
    """The names by which GitHub links to the page's headings."""
    blocks = MarkdownIt().parse((ROOT / page).read_text())
    titles = [title.content for start, title in zip(blocks, blocks[1:]) if start.type == "heading_open"]
    return {re.sub(r"[^\w -]", "", title.lower()).replace(" ", "-") for title in titles}


def as_pattern(output):
    """Output as the manual shows it, where "..." stands for any text."""
    return ".*".join(map(re.escape, output.split("...")))


def run_examples(page, binary, folder):
    """Runs the page's `sh` blocks in one shell, and stops any cluster that they leave up.

    A block that opens like "```csv racks.csv" is first saved under that name. Blocks that call `scripts/` are left
    out, as those build the program and run these tests. What follows "#> " must be printed, in that order.
    """
    script = ""
    for block in tokens(page, "fence"):
        language, _, name = block.info.partition(" ")
        if name:
            (folder / name).write_text(block.content)
        elif language == "sh" and not block.content.startswith("scripts/"):
            script += block.content
    assert script, f"{page} has no examples"
    env = {**os.environ, "PATH": f"{binary.parent}:{os.environ['PATH']}", "HELIOSTAT_CLUSTER": "heliostat-cluster"}
    with tempfile.TemporaryFile("a+", errors="replace") as output:
        try:
            subprocess.run(["bash", "-euxo", "pipefail", "-c", script], cwd=folder, env=env, timeout=600, check=True,
                           stdout=output)
        finally:
            if (folder / "heliostat-cluster").exists():
                subprocess.run([binary, "down"], cwd=folder, env=env, timeout=60, check=True)
            output.seek(0)
            print(printed := output.read())
    lines = iter(printed.splitlines())
    for expected in re.findall(r"(?m)^#> (.*)", script):
        assert any(re.fullmatch(as_pattern(expected), line) for line in lines), expected
