"""Records a live cluster under faults, and judges the record. See tests/history/README.md."""

import argparse
import itertools
import json
import os
import sys
from pathlib import Path

from .checker.check import CHECKS
from .checker.verdicts import judge, render
from .recorder.extras import EXTRAS
from .recorder.nemesis import EPISODES
from .recorder.session import record_local, record_ports, watch


def parse_arguments():
    parser = argparse.ArgumentParser(prog="python3 -m tests.history", description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    local = commands.add_parser("record", help="start a cluster on this machine, break it, and record")
    local.add_argument("--with", dest="extras", nargs="+", choices=EXTRAS, default=[],
                       help="outside and duplex imply gnmi")
    local.add_argument("--episodes", nargs="+", choices=[*EPISODES, *itertools.chain(*EXTRAS.values())])
    local.add_argument("--drift-percent", type=float, default=0.99, help="how fast or slow wrong clocks run")
    ports = commands.add_parser("ports", help="record two rounds in which ports flap and lose packets")
    for own in (local, ports):
        own.add_argument("--tors", type=int, default=32, help="a multiple of 16; from 256, hosts have an agent thread")
    remote = commands.add_parser("watch", help="record a running cluster, while you inject the faults")
    remote.add_argument("--cluster", type=Path, required=True, help="the cluster's folder")
    for recording in (local, remote):
        recording.add_argument("--seconds", type=float, default=0, help="go on for at least this long")
    for recording in (local, ports, remote):
        recording.add_argument("--out", type=Path, required=True, help="a new folder for history.jsonl and logs")
        recording.add_argument("--binary", type=Path, default=os.environ.get("HELIOSTAT", "build/heliostat"))
        recording.add_argument("--seed", type=int, default=1)
        recording.add_argument("--round-seconds", type=int, default=30, help="the length of each replayed trace")
    check = commands.add_parser("check", help="judge a history; exit 1 if it breaks a promise")
    check.add_argument("files", nargs="+", type=Path, help="history.jsonl, and any files of further events")
    check.add_argument("--untimed", action="store_true", help="leave out the checks that have a deadline")
    check.add_argument("--only", nargs="+", metavar="CHECK", choices=[each.__name__ for each, _, _ in CHECKS])
    check.add_argument("--json", action="store_true")
    options = parser.parse_args()
    if options.command == "record":
        options.extras = sorted({*options.extras, *["gnmi"] * len({"outside", "duplex"} & {*options.extras})})
        for extra, episodes in EXTRAS.items():
            if extra not in options.extras and set(episodes).intersection(options.episodes or []):
                parser.error(f"those episodes need --with {extra}")
    return options


def main():
    options = parse_arguments()
    if options.command == "check":
        verdicts = judge(options.files, timed=not options.untimed, only=options.only)
        print(json.dumps(verdicts) if options.json else render(verdicts))
        return int(any(verdict["violations"] for verdict in verdicts.values()))
    options.out.mkdir(parents=True)
    {"record": record_local, "ports": record_ports, "watch": watch}[options.command](options)
    return 0


sys.exit(main())
