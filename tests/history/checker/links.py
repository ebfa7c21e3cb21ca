"""A leader with bad links gives way. If every replica is far from the fabric, status says so, and work goes on."""

import itertools

from .check import check, expect

# It takes half a second, or a little over a second if the leader lacks only a few nodes.
HAND_OVER_S = 1.5


def spells(history):
    """Each harm to some links, with the statuses that found a leader before it was mended."""
    for harm, mend in itertools.pairwise(history["links"]):
        statuses = history.within("status", harm["end"], mend["start"])
        yield harm, mend["start"], [status for status in statuses if (status["reply"] or {}).get("leader") is not None]


@check("Link", timed=True)
def badly_linked_leaders_yield(history):
    """A replica whose links alone are slow, lossy or cut does not lead 1.5 s later."""
    for harm, _, statuses in spells(history):
        for status in statuses if len(harm["replicas"]) == 1 else []:
            if status["start"] > harm["end"] + HAND_OVER_S + history.stalled_s(harm["end"], status["start"]):
                yield expect(f"controller:{status['reply']['leader']}" not in harm["replicas"], status, "it leads")


@check("Link", timed=True)
def distant_replicas_serve(history):
    """When all are further away than `stale_after_ms`, status says so, and hot spots still get circuits."""
    for harm, end, statuses in (spell for spell in spells(history) if len(spell[0]["replicas"]) > 1):
        yield expect(any("slow_links" in each["reply"]["trouble_kinds"] for each in statuses), harm, "status is silent")
        for replay in history.answered("replay"):
            first_us, last_us = ((edge - replay["start"]) * 1e6 for edge in (harm["end"], end))
            spots = [(src, dst, at_us, at_us + length_us) for at_us, src, dst, _, length_us in replay["hot"]
                     if first_us < at_us < last_us - length_us and length_us > 300_000 and src % 4]  # Unannounced.
            served = sum(
                any((row["src"], row["dst"]) == (src, dst) and row["up_us"] < until and since < row["down_us"]
                    for row in replay["circuits"])
                for src, dst, since, until in spots
            )
            if len(spots) >= 20:
                yield expect(2 * served > len(spots), harm, f"{served} of {len(spots)} lasting hot spots had a circuit")
