"""Records a cluster whose hosts reach the switches through gateways, and checks the record."""

import pytest
from history_support import judge, record, violations

pytestmark = pytest.mark.cores(8)


def test_a_cluster_with_gateways_keeps_every_promise(binary, tmp_path):
    episodes = "gateway spine gateway host leader_mid_rollout stalls long_stalls".split()
    recorded = record(binary, tmp_path / "out", "--with", "gateways", "--round-seconds", 25, "--episodes", *episodes)
    verdicts = judge(recorded, "--untimed")
    assert violations(verdicts) == {}
    assert verdicts["probes_get_around"]["cases"] and verdicts["bytes_balance"]["cases"]
