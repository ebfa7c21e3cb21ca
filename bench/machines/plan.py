"""What all machines agree on beforehand. They share nothing else but the date, so each turn has a fixed length."""

import json
from dataclasses import asdict, dataclass
from pathlib import Path

FAULTS = ("leader", "machines")
FAULT_AT_S = 1.5  # Into the trace.
LOST_ONE_IN = 20


@dataclass(frozen=True)
class Program:
    name: str
    bare: bool
    options: list[str]  # For `cluster init`, or for a bare loop's `run`.
    places: list[tuple[str, str]]  # Each process that runs, with its machine.
    spares: list[int]
    kinds: dict[str, str]  # Of each process, for the report's rows.
    tors: int
    link_gbps: float
    lead_s: float  # From the start of a turn's processes until that of its trace.
    tail_s: float  # From the end of the trace until the next turn.

    def on(self, machine: str) -> list[str]:
        return [process for process, where in self.places if where == machine]

    def machines_of(self, role: str) -> list[str]:
        """In the order of the processes' numbers."""
        return [where for process, where in self.places if process.startswith(f"{role}:")]


@dataclass(frozen=True)
class Turn:
    number: int
    program: str
    workload: str
    fault: str
    seed: int

    @property
    def name(self) -> str:
        return "-".join(filter(None, (f"{self.number:03}", self.program, self.workload, self.fault)))


@dataclass(frozen=True)
class Plan:
    machines: list[str]  # The first records, and runs no process of a cluster.
    seconds: float
    programs: dict[str, Program]
    turns: list[Turn]

    def length_s(self, turn: Turn) -> float:
        program = self.programs[turn.program]
        return program.lead_s + self.seconds + program.tail_s

    def lost_machines(self, turn: Turn) -> list[str]:
        """Those that fall silent in the turn. The replicas keep their majority."""
        if turn.fault != "machines":
            return []
        replicas = self.programs[turn.program].machines_of("controller")
        return [machine for machine in self.machines[1:] if machine not in replicas][::LOST_ONE_IN]

    def save(self, pack: Path) -> None:
        (pack / "plan.json").write_text(json.dumps(asdict(self)))

    @staticmethod
    def load(pack: Path) -> "Plan":
        fields = json.loads((pack / "plan.json").read_text())
        fields["programs"] = {name: Program(**program) for name, program in fields["programs"].items()}
        fields["turns"] = [Turn(**turn) for turn in fields["turns"]]
        return Plan(**fields)
