"""Writes the history, one event a line."""

import json
import threading
import time

VERSION = 1


class Log:
    """Any thread may add events. Each reaches the file at once, so a recording that dies leaves its evidence."""

    def __init__(self, path):
        self._file = path.open("x", buffering=1)
        self._lock = threading.Lock()

    def add(self, kind, start, end=None, **fields):
        """Records something that began at `start`, and has just ended unless `end` says when."""
        event = {"type": kind, "start": round(start, 6), "end": round(end or time.time(), 6), **fields}
        line = json.dumps(event, separators=(",", ":")) + "\n"
        with self._lock:
            self._file.write(line)
        return event

    def close(self):
        self._file.close()
