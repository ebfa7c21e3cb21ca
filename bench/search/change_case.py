"""Draws a small fabric, its traffic, a fault and an operator's change, and writes them as a rehearsal's files."""

import json
import random
from pathlib import Path

CYCLE_MS = 500  # Of traffic that pauses.
AFTERMATH_MS = 4000
PAIR_SHAPES = ["fan in", "fan out", "rings", "chain", "chain", "mesh"]
SPREAD_SHAPES = ["spread", "hot spread"]
CHANGES = ["spine", "spine", "spine", "spines", "port", "ToR", "always-on", "disconnect", "connect"]
Stream = tuple[int, int | str, float]  # With its rate in Gb/s.
Wiring = dict[tuple[int, int], int]  # The receiver, by spine and sender.


def fault(at_ms: int, action: str, **keys: int | str) -> str:
    return f'[[fault]]\nat_ms = {at_ms}\naction = "{action}"\n' + "".join(
        f"{key} = {json.dumps(value)}\n" for key, value in keys.items())


def draw_streams(rng: random.Random, shape: str, tors: int, gbps: float) -> list[Stream]:
    hot, *others = rng.sample(range(tors), rng.randint(4, min(tors, 16)))
    if shape == "spread":
        return [(src, "*", gbps) for src in range(tors)]
    if shape == "hot spread":
        return [(src, "*", gbps) for src in others[:3]]
    if shape == "rings":
        shifts = rng.sample(range(1, tors), rng.randint(1, 5))
        return [(src, (src + shift) % tors, gbps / len(shifts)) for src in range(tors) for shift in shifts]
    if shape == "chain":
        return [(src, dst, gbps * rng.random()) for src, dst in zip(others, others[1:])]
    if shape == "mesh":
        return [(src, dst, gbps * rng.uniform(0.15, 0.5))
                for src in others for dst in rng.sample(others, 2) if src != dst]
    pairs = [(tor, hot) if shape == "fan in" else (hot, tor) for tor in others]
    return [(src, dst, gbps * rng.uniform(0.5, 1.5) / len(pairs)) for src, dst in pairs]


class ChangeCase:
    def __init__(self, seed: int, tors: int | None):
        self.rng = rng = random.Random(seed)
        self.tors = tors or (136 if rng.random() < 0.04 else rng.choice([8, 12, 16, 17, 24, 32]))
        self.statics, self.rotors, packet = rng.choice([
            (0, 0, 200), (0, 2, 200), (0, 4, 0), (4, 0, 0), (2, 2, 0), (2, 4, 0), (4, 8, 0), (8, 16, 0)])
        first = self.statics + self.rotors
        self.steered = range(first, first + rng.choice([2, 3, 4, 8]))
        self.equipment = rng.choice(["plain"] * 4 + ["duplex", "duplex", "cabled"] + ["matchings"] * (packet > 0))
        self.fabric: dict[str, object] = {
            "tors": self.tors, "static.spines": self.statics, "rotor.spines": self.rotors, "packet.gbps": packet,
            "demand_aware.spines": len(self.steered), "servers_gbps": 20_000, **self.draw_equipment()}
        self.trouble = rng.choice(["sound"] * 5 + ["absent ToRs", "dead host", "cut-off host", "dead switch"])
        # The last ToRs have no traffic if they may be missing.
        lacks_tors = self.trouble not in ("sound", "dead switch")
        self.busy_tors = self.tors * 3 // 4 if lacks_tors else self.tors
        if self.trouble == "absent ToRs":
            self.fabric["absent_tors"] = [[self.busy_tors, self.tors - 1]]
        uplinks_gbps = 100 * self.steered.stop + packet
        self.shapes = rng.sample(PAIR_SHAPES + ([] if lacks_tors else SPREAD_SHAPES), rng.randint(1, 2))
        self.streams = [stream for shape in self.shapes
                        for stream in draw_streams(rng, shape, self.busy_tors, uplinks_gbps / len(self.shapes))]
        self.first_load = rng.uniform(0.2, 1)
        self.pause_ms = rng.choice([0, 0, 50, 200])
        self.change = rng.choice([each for each in CHANGES if each != "always-on" or first > 0])
        self.change_ms = (1000 if self.trouble in ("sound", "absent ToRs") else 3500) + rng.randrange(CYCLE_MS)
        self.end_ms = (self.change_ms + AFTERMATH_MS) // CYCLE_MS * CYCLE_MS

    def draw_equipment(self) -> dict[str, object]:
        if self.equipment == "cabled":
            return {"demand_aware.ports": (self.tors + 1) // 2,
                    "demand_aware.cabling": self.rng.choice(["two_stage", "spread", "pods"])}
        if self.equipment == "matchings" and self.rotors:
            return {"rotor.matchings": [[[(tor + shift) % self.tors for tor in range(self.tors)]
                                         for shift in self.rng.sample(range(1, self.tors), 3)]
                                        for _ in range(self.rotors)]}
        return {"demand_aware.duplex": self.equipment == "duplex"}

    def kinds(self) -> list[str]:
        return [self.change, "pausing" if self.pause_ms else "steady", self.equipment, self.trouble,
                "large" if self.tors > 128 else "small"]

    def write_start(self, folder: Path, load: float, end_ms: int) -> None:
        """Writes fabric.toml, trace.csv and faults.toml, without the change."""
        (folder / "fabric.toml").write_text("".join(f"{key} = {json.dumps(n)}\n" for key, n in self.fabric.items()))
        starts, length_ms = (range(0, end_ms, CYCLE_MS), CYCLE_MS - self.pause_ms) if self.pause_ms else ([0], end_ms)
        (folder / "trace.csv").write_text("start_us,src,dst,bytes,duration_us\n" + "".join(
            f"{start_ms * 1000},{src},{dst},{round(load * gbps * 125_000 + 1) * length_ms},{length_ms * 1000}\n"
            for start_ms in starts for src, dst, gbps in self.streams))
        (folder / "faults.toml").write_text({
            "dead host": fault(200, "kill", target=f"tor:{self.tors - 1}"),
            "cut-off host": fault(200, "isolate", target=f"tor:{self.tors - 1}"),
            "dead switch": fault(200, "kill", target=f"switch:{self.statics}")}.get(self.trouble, ""))

    def write_drains(self, folder: Path) -> None:
        rng = self.rng
        parts = [{"spine": rng.choice(self.steered)}]
        if self.change == "spines":
            parts = [{"spine": spine} for spine in rng.sample(self.steered, rng.randint(2, len(self.steered)))]
        elif self.change == "port":
            parts = [{"spine": rng.randrange(self.steered.stop), "tor": rng.choice(self.streams)[0]}]
        elif self.change == "ToR":
            parts = [{"tor": rng.randrange(self.busy_tors)}]
        elif self.change == "always-on":
            parts = [{"spine": rng.randrange(self.steered.start)}]
        with open(folder / "faults.toml", "a") as file:
            file.writelines(fault(self.change_ms, "drain", **part) for part in parts)

    def write_schedule(self, folder: Path, wiring: Wiring) -> Wiring:
        """Its first step lights `wiring`, and its second empties or turns a spine. Returns the circuits that go."""
        spine = self.rng.choice(self.steered[1:])  # The first may be dead.
        going = {port: dst for port, dst in sorted(wiring.items()) if port[0] == spine}
        steps: list[dict[str, object]] = [{"version": 1}]
        steps += [{"at_us": 0, "spine": on, "connect": [[src, dst]]} for (on, src), dst in sorted(wiring.items())]
        pairs = [[src, dst] for (_, src), dst in going.items()]
        step = {"disconnect": pairs}
        if self.change == "connect" and self.equipment != "cabled":
            tors = self.rng.sample(range(self.busy_tors), self.busy_tors // 2 * 2)
            step = {"connect": [[tor, tors[index ^ 1]] for index, tor in enumerate(tors)]}
            going = {port: dst for port, dst in going.items()
                     if port[1] in tors and [port[1], dst] not in step["connect"]}
        if going:
            steps.append({"at_us": self.change_ms * 1000, "spine": spine, **step})
        (folder / "schedule.jsonl").write_text("".join(json.dumps(each) + "\n" for each in steps))
        return going
