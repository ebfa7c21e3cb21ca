"""The small files in which a turn's needs leave the machine that recorded them."""

import json
import lzma
import shutil
from pathlib import Path

from machines.plan import Plan, Turn
from needs import Need, even_first_tors, read_needs


def save_needs(plan: Plan, turn: Turn, trace: Path, out: Path, results: Path) -> None:
    program = plan.programs[turn.program]
    hosts = len(program.machines_of("tor"))
    first_tors = even_first_tors(program.tors, hosts)
    if program.bare:  # It rounds the other way.
        first_tors = [-(-host * program.tors // hosts) for host in range(hosts)]
    needs = sorted(read_needs(trace, out, first_tors, program.link_gbps), key=lambda need: (need.onset, need.host))
    # Field by field, and with the first time as a difference that is mostly 0, they pack into half the bytes.
    rows = (need._replace(tried=0 if need.tried == need.planned else need.tried - need.planned) for need in needs)
    columns = [[round(value, 1) for value in column] for column in zip(*rows)]
    (results / f"{turn.name}.needs.xz").write_bytes(lzma.compress(json.dumps(columns, separators=(",", ":")).encode()))
    if not program.bare and (out / "summary.json").exists():
        shutil.copy(out / "summary.json", results / f"{turn.name}.summary.json")


def load_needs(path: Path) -> list[Need]:
    needs = (Need(*row) for row in zip(*json.loads(lzma.decompress(path.read_bytes()))))
    return [need._replace(tried=need.planned + need.tried) for need in needs]
