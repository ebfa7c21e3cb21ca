"""Runs every check on a history."""

# Importing them registers their checks.
from . import (  # noqa: F401
    drivers, forced, hints, links, maintenance, majority, overload, ports, reservations, resources, schedules, traffic
)
from .check import CHECKS
from .history import History

SHOWN = 5


def judge(paths, timed, only=None):
    history = History(paths)
    verdicts = {}
    for function, promise, has_deadline in sorted(CHECKS, key=lambda entry: str(entry[1])):
        if (timed or not has_deadline) and (not only or function.__name__ in only):
            cases = list(function(history))
            verdicts[function.__name__] = {
                "promise": promise,
                "claim": function.__doc__,
                "cases": len(cases),
                "violations": [case for case in cases if case],
            }
    return verdicts


def render(verdicts):
    lines = []
    for name, verdict in verdicts.items():
        violations = verdict["violations"]
        word = f"BROKEN in {len(violations)}" if violations else "held" if verdict["cases"] else "not exercised"
        lines.append(f"{verdict['promise']!s:>4}  {name:<26}{verdict['cases']:>9} cases  {word}")
        if violations:
            lines += [f"        {text}" for text in [verdict["claim"], *violations[:SHOWN]]]
    return "\n".join(lines)
