#!/usr/bin/env python3
"""Prints, as a Markdown table, the load that examples/recommended.toml and three rivals carry, and their prices.

The rivals are 16 static spines with 48 rotors, 64 rotors, and the fastest electrical network with no
oversubscription that costs no more than the recommended fabric. The prices are examples, not quotes.

    bench/recommended.py
    bench/recommended.py drift --price packet=300 --set demand_aware.duplex=true
"""

import argparse
import json
import tempfile
from pathlib import Path

from benefit import heliostat

ROOT = Path(__file__).resolve().parents[1]
SECONDS = {"drift": 1, "squeeze": 1, "shift": 1, "alltoall": 0.5, "uniform": 0.5, "fanin": 0.5, "fanout": 0.5}
PRICES = {"tor": 400, "static": 10, "rotor": 150, "demand_aware": 500, "packet": 600}
LINK_GBPS = 100


def spines(statics: int, rotors: int) -> str:
    return f"static.spines = {statics}\nrotor.spines = {rotors}\ndemand_aware.spines = 0\n"


def write_fabrics(options: argparse.Namespace, folder: Path) -> dict[Path, float]:
    """Returns the price of each."""
    prices = PRICES | dict(each.split("=") for each in options.price)
    cost = "".join(f"cost.{kind}_port_price = {price}\n" for kind, price in prices.items())

    def write(name: str, text: str) -> tuple[Path, float]:
        path = folder / f"{name}.toml"
        path.write_text(text + cost)
        found = json.loads(heliostat(options, "fabric", "check", path, "--tors", options.tors, "--json"))
        return path, found["cost"]["price"]

    def electrical(links: int) -> tuple[Path, float]:
        return write("electrical", spines(0, 0) + f"packet.gbps = {links * LINK_GBPS}\n")

    ours = write("recommended", (ROOT / "examples/recommended.toml").read_text() + "\n".join([*options.set, ""]))
    return dict([ours, write("48 rotors", spines(16, 48)), write("64 rotors", spines(0, 64)),
                 electrical(int(ours[1] // electrical(1)[1]))])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("shapes", nargs="*", default=list(SECONDS), metavar="SHAPE")
    parser.add_argument("--tors", type=int, default=512)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--price", action="append", default=[], metavar="KIND=PRICE", help="of one port")
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE", help="in the recommended fabric")
    parser.add_argument("--threads", type=int)
    parser.add_argument("--binary", type=Path, default=ROOT / "build/heliostat")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        fabrics = write_fabrics(options, Path(folder))
        print("| Traffic | " + " | ".join(path.stem for path in fabrics) + " |\n" + "|---" * (1 + len(fabrics)) + "|")
        print("| Price a ToR | " + " | ".join(f"{price / options.tors:,.0f}" for price in fabrics.values()) + " |")
        trace = Path(folder) / "trace.csv"
        for shape in options.shapes:
            heliostat(options, "trace", "generate", shape, "--tors", options.tors, "--seed", options.seed,
                      "--seconds", SECONDS.get(shape, 1), "--out", trace)
            found = json.loads(heliostat(options, "capacity", "--trace", trace, "--tors", options.tors, "--json",
                                         "--policy", "adaptive", "--engine", "fast", "--fabric", *fabrics,
                                         *(["--threads", options.threads] if options.threads else [])))
            ours, *rivals = (each["scale"] for each in found["candidates"])
            cells = (f"{scale:g} ({ours / scale - 1:+.0%})" if scale else "0" for scale in rivals)
            print(f"| `{shape}` | {ours:g} | {' | '.join(cells)} |", flush=True)


if __name__ == "__main__":
    main()
