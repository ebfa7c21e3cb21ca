"""The operators that `--with maintenance` adds. They drain parts, apply settings, and issue and revoke credentials."""

import itertools
import time

from .traffic import BLOCK
from .writers import TIMEOUT_S, Writer

POLICIES = ("greedy", "adaptive")
# Each token is tried until this many later ones have been issued.
TOKENS_TRIED = 4


class DrainWriter(Writer):
    """Drains one part at a time, and undrains it at its next turn."""

    interleaves = False

    def __init__(self, cluster, log, rng):
        super().__init__(cluster, log, rng)
        self._part = None
        self.undraining = False  # While it is set, it has not settled until nothing is drained.
        planned, always_on = cluster.spines["demand_aware"], cluster.spines["static"] + cluster.spines["rotor"]
        # Each kind of part, as its possible spines and whether it names a ToR.
        kinds = [(planned, True), (always_on, False), ([None], True), (planned, False), (always_on, True)]
        self._kinds = itertools.cycle(kinds)

    def settled(self):
        return super().settled() and not (self._part and self.undraining)

    def drain(self, part):
        """Out of turn, while nothing is drained."""
        self._part = part
        self._send({"id": self._rng.randrange(1, 2**53), "verb": "drain", "part": part})

    def _send(self, request, repeat=False, **options):
        """An undrain that is refused must be repeated, or drained parts would pile up."""
        return super()._send(request, repeat or request["verb"] == "undrain", **options)

    def _next_request(self):
        if self._part:
            part, self._part = self._part, None
            return {"verb": "undrain", "part": part}
        spines, of_tor = next(self._kinds)
        # The last block holds pins, which make most drains there invalid.
        tors = self._cluster.fabric["tors"] - (BLOCK if self._rng.random() < 0.8 else 1)
        self._part = [self._rng.choice(spines), self._rng.randrange(tors) if of_tor else None]
        return {"verb": "drain", "part": self._part}

    def _spell(self, request):
        query = {key: value for key, value in zip(("spine", "tor"), request["part"]) if value is not None}
        return [request["verb"], *(f"--{key}={value}" for key, value in query.items())], query, None


class SettingsWriter(Writer):
    """Changes the policy. The command would rewrite fabric.toml, so it uses HTTP, and only the log holds the value."""

    cli_share = 0

    def __init__(self, cluster, log, rng):
        super().__init__(cluster, log, rng)
        self._text = (cluster.folder / "fabric.toml").read_text()
        self._policies = itertools.cycle(POLICIES)

    def _next_request(self):
        return {"verb": "fabric", "policy": next(self._policies)}

    def _spell(self, request):
        old = self._cluster.fabric["planner"]["policy"]
        return [], {}, self._text.replace(f'policy = "{old}"', f'policy = "{request["policy"]}"')


class CredentialWriter(Writer):
    """Issues credentials under new names, and revokes each once the next has been issued."""

    def __init__(self, cluster, log, rng, folder):
        super().__init__(cluster, log, rng)
        self._folder = folder
        self._folder.mkdir()
        self._names = (f"holder-{count}" for count in itertools.count())
        self._issued = []
        self._unrevoked = []

    @property
    def interleaves(self):
        """In a long outage it runs out of credentials to revoke."""
        return bool(self._unrevoked)

    def step(self):
        if len(self._unrevoked) > 1 or not self.settled():
            return super().step()
        # Nobody can ask again for a token that was missed, so an issue has one attempt.
        name, start = next(self._names), time.time()
        answer = self._cluster.run("credential", "issue", name, "--out", self._folder / name, "--timeout", TIMEOUT_S)
        self._log.add("issue", start, name=name, **answer)
        if answer["code"] == 0:
            self._issued.append(name)
            self._unrevoked.append(name)

    def try_token(self, rng):
        """Makes a request that changes nothing else: it undrains a port of the last ToR, which is never drained."""
        if self._issued:
            name, start = rng.choice(self._issued[-TOKENS_TRIED:]), time.time()
            words = ["undrain", "--spine", 0, "--tor", self._cluster.fabric["tors"] - 1, "--timeout", TIMEOUT_S]
            self._log.add("token", start, name=name, **self._cluster.run(*words, "--token-file", self._folder / name))

    def _next_request(self):
        return {"verb": "credentials/revoke", "name": self._unrevoked.pop(0)}

    def _spell(self, request):
        return ["credential", "revoke", request["name"]], {"name": request["name"]}, None


def read_lists(cluster, log):
    for kind, words in (("audit", ["history"]), ("credentials", ["credential", "list"])):
        log.add(kind, time.time(), **cluster.run(*words))
