"""A job's time survives its import and its played trace."""

from jobs_support import ELECTRICAL, play
from pytest import approx, mark

pytestmark = mark.offline


class NetworkTimeIsLost(AssertionError):
    pass


def test_a_faster_fabric_shortens_a_played_job_that_ends_in_a_join(heliostat, tmp_path):
    (tmp_path / "w.csv").write_text("comm_type,comm_group,comm_group_size,msg_size\nall_reduce,dp_group,2,10000000\n")
    heliostat("trace", "import", "w.csv", "--format", "aicb", "--ranks-per-tor", 1, "--out", "t.csv")
    assert play(heliostat, tmp_path).summary["jobs"]["max_ms"] == approx(10, abs=0.02)
    faster = ELECTRICAL.replace("gbps = 8", "gbps = 80")
    jobs = play(heliostat, tmp_path, trace="r/played-trace.csv", fabric=faster, out="again").summary["jobs"]
    assert (jobs["max_ms"], jobs["mean_network_ms"]) == approx((1, 1), abs=0.02)


@mark.xfail(strict=True, raises=NetworkTimeIsLost, reason="bug 3065: the last computing has a fixed end")
def test_a_played_job_that_computes_last_keeps_its_network_time(heliostat, tmp_path):
    (tmp_path / "t.csv").write_text("start_us,src,dst,bytes,duration_us,id,after\n0,0,1,10000000,,a,\n0,0,0,0,500,,a\n")
    assert play(heliostat, tmp_path).summary["jobs"]["mean_network_ms"] == approx(10, abs=0.02)
    if play(heliostat, tmp_path, trace="r/played-trace.csv", out="again").summary["jobs"]["mean_network_ms"] < 9:
        raise NetworkTimeIsLost


def test_a_single_microbatch_keeps_the_layernorm_of_its_first_block(heliostat, tmp_path):
    def time_ms(norm):
        (tmp_path / "w.txt").write_text(
            "HYBRID_TRANSFORMER_FWD_IN_BCKWD model_parallel_NPU_group: 1 ep: 1 pp: 8 ga: 1 all_gpus: 16 pp_comm: 1000\n"
            "4\n" + "".join(f"{name} -1 1000000 NONE 0 1000000 NONE 0 1 NONE 0 0\n"
                            for name in [norm, "attention", norm, "mlp"]))
        heliostat("trace", "import", "w.txt", "--format", "aicb", "--ranks-per-tor", 1, "--out", f"{norm}.csv")
        return play(heliostat, tmp_path, trace=f"{norm}.csv", out=norm).summary["jobs"]["max_ms"]

    assert time_ms("ln") == approx(64, abs=0.1)
    assert time_ms("layernorm") == approx(64, abs=0.1)
