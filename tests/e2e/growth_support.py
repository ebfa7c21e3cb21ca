"""What a growth must keep, and the files that ask for one."""

import json

from live_support import SMALL_FABRIC


def larger(folder, fabric=SMALL_FABRIC, tors=16, spines=2):
    file = folder / "larger.toml"
    file.write_text(fabric.replace("tors = 16", f"tors = {tors}").replace("spines = 2", f"spines = {spines}"))
    return file


def files_in(folder):
    """Those that describe the cluster."""
    return {file: file.read_bytes() for pattern in ["**/*.toml*", "**/*.pem"] for file in folder.glob(pattern)}


def ask_for_everything(heliostat, folder):
    heliostat("schedule", "pin", 6, 0, 1)
    heliostat("drain", "--tor", 11)
    (folder / "pairs.csv").write_text("src,dst,gbps\n2,3,50\n")
    heliostat("reservation", "make", "job", "pairs.csv", "--ttl", 3600)
    for name in ["ana", "gone"]:
        heliostat("credential", "issue", name, "--out", f"{name}.token")
    heliostat("credential", "revoke", "gone")
    heliostat("schedule", "pause")


def what_was_asked(heliostat, *options):
    def read(*words):
        return json.loads(heliostat(*words, *options, "--json").stdout)

    spines = read("schedule", "show")["spines"]
    return {
        "pins": {(spine["spine"], *pair) for spine in spines for pair in spine["pins"]},
        "drains": [drain["name"] for drain in read("status")["drains"]],
        "reservations": [(job["job"], job["ended"]) for job in read("reservation", "list")["reservations"]],
        "credentials": read("credential", "list"),
        "history": read("history")["requests"],
    }
