"""What `explain` and `status` call circuits and parts."""

from live_support import SMALL_FABRIC


def test_a_reserved_circuit_is_not_called_pinned(rig):
    assert rig.post("/v1/reservations?job=train&ttl=600", "src,dst,gbps\n0,1,100\n").code == 200
    answer = rig.json("explain", 0, 1)
    assert [each["pinned"] for each in answer["circuits"]] == [False]
    assert "reserved circuit" in answer["text"] and "pinned" not in answer["text"]


def test_a_drained_device_has_no_servers(heliostat, start):
    rig = start(SMALL_FABRIC.replace("spines = 2", "spines = 2\nports = 8"))
    heliostat("drain", "--device", 0)
    assert any(note.startswith("Drained, and safe to switch off: device 0") for note in rig.healthy()["notes"])
