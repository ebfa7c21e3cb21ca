"""The archives that earlier releases wrote."""

import re
import socket
import tarfile
from contextlib import ExitStack
from pathlib import Path

RELEASES = ["0.3.0", "0.4.0", "0.5.0", "0.6.0", "0.7.0", "0.8.0"]


def extract(version, name, folder):
    """Gives the archive's cluster free ports, since any outgoing connection may be holding one of its old ones."""
    with tarfile.open(Path(__file__).parent / f"stored_by_{version}" / name) as archive, ExitStack() as held:
        def free_port(_):
            return str(held.enter_context(socket.create_server(("127.0.0.1", 0))).getsockname()[1])

        archive.extractall(folder)
        for layout in (folder / each for each in archive.getnames() if each.endswith("cluster.toml")):
            layout.write_text(re.sub(r"(?<=port = )[1-9]\d*", free_port, layout.read_text()))
