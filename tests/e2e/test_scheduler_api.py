"""What a job scheduler needs: dry runs, limits for each team, JSON, and a description of the API."""

import json
import re

import jsonschema
import yaml
from conftest import ROOT
from operator_support import connect, schedule

SPEC = yaml.safe_load((ROOT / "api" / "openapi.yaml").read_text())
OPERATIONS = {(method.upper(), path): operation
              for path, methods in SPEC["paths"].items() for method, operation in methods.items()}


def resolved(node):
    if "$ref" not in node:
        return node
    _, _, kind, name = node["$ref"].split("/")
    return SPEC["components"][kind][name]


def post_json(rig, path, body, **options):
    (rig.folder.parent / "body").write_text(body if isinstance(body, str) else json.dumps(body))
    return rig.curl(path, "-H", "Content-Type: application/json; charset=utf-8", "--data-binary", "@body", **options)


def pairs(*rows):
    return [dict(zip(("src", "dst", "gbps"), row)) for row in rows]


def make(rig, job, rows, *options, status=0):
    """The fabric has two demand-aware spines of 100 Gb/s."""
    text = "src,dst,gbps\n" + "".join(f"{src},{dst},{gbps}\n" for src, dst, gbps in rows)
    (rig.folder.parent / "pairs.csv").write_text(text)
    return rig.json("reservation", "make", job, "pairs.csv", "--ttl", 3600, *options, status=status)


def standing(rig):
    return {each["job"]: each["priority"] for each in rig.json("reservation", "list")["reservations"]
            if not each["ended"]}


def test_a_dry_run_foretells_whom_a_job_displaces_and_changes_nothing(heliostat, rig):
    make(rig, "low", [(0, 1, 200)], "--priority", 1)
    make(rig, "aside", [(4, 5, 100)])
    before = rig.json("history"), rig.circuits("committed"), standing(rig)

    fits = make(rig, "new", [(2, 3, 125)], "--dry-run")
    assert (fits["dry_run"], fits["displaces"], fits["reservation"]["circuits"]) == (True, [], 2)
    refused = make(rig, "new", [(0, 2, 100)], "--dry-run", status=1)
    assert (refused["outcome"], refused["reason"]) == ("refused", make(rig, "new", [(0, 2, 100)], status=1)["reason"])
    foretold = make(rig, "new", [(0, 2, 100)], "--priority", 2, "--dry-run", "--request-id", 7)
    assert [(each["job"], each["circuits"]) for each in foretold["displaces"]] == [("low", 2)]
    words = heliostat("reservation", "make", "new", "pairs.csv", "--ttl", 1, "--priority", 2, "--dry-run").stdout
    assert "1 circuit, and end these" in words and re.search(r"\nlow +operator", words)
    make(rig, "low", [(0, 1, 200)], "--priority", 9, "--dry-run")
    assert (rig.json("history"), rig.circuits("committed"), standing(rig)) == before

    made = make(rig, "new", [(0, 2, 100)], "--priority", 2, "--request-id", 7)
    assert made["reservation"]["pairs"] == foretold["reservation"]["pairs"]
    assert standing(rig) == {"aside": 0, "new": 2}
    assert make(rig, "new", [(0, 2, 100)], "--priority", 2, "--dry-run", "--request-id", 7)["displaces"] == []


def test_a_reservers_limits_hold_through_renewals_rotation_restarts_and_a_restore(heliostat, rig):
    limits = "--max-priority", 5, "--max-circuits", 3
    assert "only a credential of the kind reserver" in heliostat(
        "credential", "issue", "v", "--kind", "viewer", "--out", "v.token", *limits, status=2).stderr
    heliostat("credential", "issue", "team", "--kind", "reserver", "--out", "old.token", *limits)
    heliostat("credential", "rotate", "team", "--out", "team.token")
    heliostat("backup", "limits.backup")
    rig.kill("controller:0", "controller:1", "controller:2")
    for replica in range(3):
        rig.start(f"controller:{replica}")
    rig.healthy()
    heliostat("restore", "limits.backup")
    heliostat("schedule", "resume")
    listed = {each["name"]: each for each in rig.json("credential", "list")["credentials"]}
    assert (listed["team"]["max_priority"], listed["team"]["max_circuits"]) == (5, 3)
    assert "--max-priority 5 --max-circuits 3" in heliostat("history").stdout

    team = "--token-file", "team.token"
    make(rig, "others", [(8, 9, 200)], "--priority", 6)
    assert make(rig, "a", [(8, 10, 100)], "--priority", 7, *team, status=2)["reason"] == "limit"
    make(rig, "a", [(0, 1, 200)], "--priority", 5, *team)
    assert make(rig, "a", [(0, 1, 200)], "--priority", 6, *team, status=2)["reason"] == "limit"
    for dry_run in (["--dry-run"], []):
        assert "other jobs have 2" in make(rig, "b", [(2, 3, 200)], *team, *dry_run, status=1)["text"]
    assert make(rig, "b", [(2, 3, 200), (4, 5, 200)], *team, status=2)["reason"] == "limit"
    make(rig, "b", [(2, 3, 100)], *team)
    make(rig, "a", [(4, 5, 200)], *team)
    heliostat("reservation", "release", "a", *team)
    make(rig, "b", [(2, 3, 200), (4, 5, 100)], *team)
    assert standing(rig) == {"others": 6, "b": 0}


def test_json_says_what_the_address_and_a_file_do(rig):
    made = post_json(rig, "/v1/reservations?priority=3", {"job": "a", "ttl": 60.5, "pairs": pairs((0, 1, 12.345))})
    assert made.code == 200 and made.body["reservation"]["pairs"][0]["gbps"] == 12.345 and standing(rig) == {"a": 3}
    assert post_json(rig, "/v1/pin", {"spine": 6, "src": 4.0, "dst": "5", "force": False, "timeout": None}).code == 200
    assert rig.circuits("pins") == {(6, 4, 5)}
    many = pairs(*[(0, 1, 1)] * 60_000)
    for path, body, cause in [
        ("/v1/pin", '{"spine": 6,', "parse error"),
        ("/v1/pin", "[]", "must be a JSON object"),
        ("/v1/pin", {"spin": 6}, 'no parameter "spin"'),
        ("/v1/pin?spine=6", {"spine": 7, "src": 1, "dst": 2}, "spine is given twice"),
        ("/v1/pin", '{"spine": 6, "spine": 7}', "given twice"),
        ("/v1/pin", {"spine": [6]}, "spine must be a number"),
        ("/v1/pin", {"spine": 6, "src": 1.5, "dst": 2}, "whole number"),
        ("/v1/pin", "[" * 100_000, "too deeply"),
        ("/v1/pin", {str(number): 1 for number in range(100)}, "too many members"),
        ("/v1/pin", " " * (9 << 20) + "{}", "8 MiB"),
        ("/v1/reservations", {"job": "b", "ttl": 1}, "no member pairs"),
        ("/v1/reservations", {"job": "b", "ttl": 1, "pairs": []}, "one or more objects"),
        ("/v1/reservations", {"job": "b", "ttl": 1, "pairs": pairs((2, 3, 1), (4, 5))}, "pairs[1] must have"),
        ("/v1/reservations", {"job": "b", "ttl": 1, "pairs": pairs((2, 3, 1), (4, 99, 1))}, "body:3: dst"),
        ("/v1/reservations", {"job": "b", "ttl": 1, "pairs": pairs((2, 3, "1\n4,5,1"))}, "body:"),
        ("/v1/reservations", {"job": "b", "ttl": 1, "pairs": many}, "an earlier row"),
        ("/v1/notices", {"job": "b", "notices": []}, "from the address"),
    ]:
        reply = post_json(rig, path, body)
        assert reply.code == 400 and cause in reply.body["error"], reply
    assert standing(rig) == {"a": 3} and rig.circuits("pins") == {(6, 4, 5)}


def test_the_openapi_file_has_the_servers_requests_and_parameters(rig):
    served = set(re.findall(r"([A-Z]+) (/v1/[\w/]+)", rig.curl("/nothing").body["error"]))
    assert served - {("GET", "/v1/proof")} == set(OPERATIONS)  # Only the live page asks for that.
    for (method, path), operation in OPERATIONS.items():
        job = "&job=a" if path.startswith("/v1/notices") else ""
        taken = re.search(r"it takes \[(.*)\]", rig.curl(f"{path}?absent=1{job}", "-X", method).body["error"])[1]
        assert {resolved(each)["name"] for each in operation.get("parameters", [])} == set(taken.split(", ")) - {""}
        if operation["tags"] != ["viewer"]:
            assert rig.curl(f"{path}?absent=1{job}", "-X", method, holder="viewer").code == 403
        holder = "operator" if operation["tags"] == ["reserver"] else operation["tags"][0]
        assert rig.curl(f"{path}?absent=1{job}", "-X", method, holder=holder).code == 400


def test_every_request_gets_the_answer_that_the_openapi_file_describes(heliostat, rig, tmp_path):
    untried = set(OPERATIONS)

    def check(schema, value):
        jsonschema.Draft202012Validator({**schema, "components": SPEC["components"]}).validate(value)

    def call(method, target, body=None, code=200):
        key = method, target.partition("?")[0]
        untried.discard(key)
        if isinstance(body, dict):
            check(resolved(OPERATIONS[key]["requestBody"])["content"]["application/json"]["schema"], body)
            reply = post_json(rig, target, body)
        else:
            reply = rig.curl(target, "-X", method, *(body or []))
        responses = OPERATIONS[key]["responses"]
        assert reply.code == code, reply
        if described := resolved(responses.get(str(code), responses["default"]))["content"].get("application/json"):
            check(described["schema"], reply.body)
        return reply.body

    (tmp_path / "s.jsonl").write_text(schedule(connect(6, [8, 9])))
    job = {"pairs": pairs((0, 1, 200))}
    call("POST", "/v1/reservations?job=a&ttl=60", job)
    call("POST", "/v1/reservations?job=b&ttl=60", job, code=503)
    assert call("POST", "/v1/reservations?job=b&ttl=60&priority=1&dry_run=true", job)["displaces"][0]["job"] == "a"
    notice = {"start_us": 60_000_000, "src": 2, "dst": 3, "bytes": 10**9, "duration_us": 100_000}
    assert call("POST", "/v1/notices?job=a", {"notices": [notice]})["accepted"] == 1
    assert "token" in call("POST", "/v1/credentials/issue?name=t&kind=reserver&max_priority=2&max_circuits=9")
    assert call("GET", "/v1/credentials")["credentials"][-1]["max_circuits"] == 9
    for target in ["status", "live", "explain?src=0&dst=1", "explain?src=0&dst=1&at=-1ms", "demand", "reservations",
                   "demand?drops=true", "notices/ready?job=a", "schedule", "history"]:
        call("GET", f"/v1/{target}")
    call("GET", "/v1/explain?src=0", code=400)
    call("POST", "/v1/schedule?dry_run=true", ["--data-binary", "@s.jsonl"])
    call("POST", "/v1/schedule", ["--data-binary", "@s.jsonl"])
    for target in ["rollback", "reservations/release?job=a", "notices/withdraw?job=a", "resume",
                   "pin?spine=6&src=4&dst=5", "unpin?spine=6&src=4&dst=5", "drain?spine=7", "undrain?spine=7", "pause",
                   "credentials/rotate?name=t", "credentials/revoke?name=t"]:
        call("POST", f"/v1/{target}")
    call("POST", "/v1/fabric", ["--data-binary", "@f.toml"])
    call("GET", "/v1/backup", ["-o", "b.backup"])
    call("POST", "/v1/restore", ["--data-binary", "@b.backup"])
    assert untried == set()
