"""Training jobs from AICB and Chakra, against bytes and times worked out on paper."""

import gzip
import importlib
import json
import subprocess
import sys
from pathlib import Path

import pytest
from google.protobuf.internal.encoder import _VarintBytes
from jobs_support import play, sent_by_pair
from pytest import approx

pytestmark = pytest.mark.offline

MB = 10**6
KIND = "HYBRID_TRANSFORMER_FWD_IN_BCKWD model_parallel_NPU_group:"
ALL_REDUCE, ALL_GATHER, BROADCAST, ALL_TO_ALL, BARRIER = 0, 2, 5, 6, 9
METADATA, COMPUTE, SEND, RECEIVE, COLLECTIVE = 1, 4, 5, 6, 7


@pytest.fixture
def imported(heliostat, tmp_path):
    def run(source, kind, *options):
        done = heliostat("trace", "import", source, "--format", kind, "--out", "t.csv", "--json", *options)
        report, played = json.loads(done.stdout), play(heliostat, tmp_path)
        played.local = report["skipped"]["same_tor"]["bytes"]
        played.mb = {pair: sent / MB for pair, sent in sent_by_pair(played.flows).items()}
        played.ms = {name: (end - start) / 1000 for name, (start, end) in played.jobs.items()}
        assert report["read"]["bytes"] - played.local == report["kept"]["bytes"] == played.summary["bytes"]["delivered"]
        return played

    return run


def layers(folder, settings, *lines):
    (folder / "w.txt").write_text("\n".join([settings, str(len(lines)), *lines]) + "\n")


def test_gradients_are_summed_while_earlier_layers_compute(imported, tmp_path):
    layers(tmp_path, f"{KIND} 2 ep: 1 pp: 1 vpp: 2 ga: 1 all_gpus: 8 checkpoints: 0 checkpoint_initiates: 0",
           *["layer\t-1\t1000000\tALLREDUCE\t500000\t1000000\tNONE\t0\t1000000\tALLREDUCE\t1000000\t0"] * 2)
    run = imported("w.txt", "aicb", "--ranks-per-tor", 2, "--iterations", 2)
    assert run.mb == dict.fromkeys([(0, 1), (1, 2), (2, 3), (3, 0)], 12) and run.local == 16 * MB
    # The first sum starts after 4 ms and takes 3. The second is ready at 6 ms, and follows it.
    assert run.ms == approx({"w.1": 10, "w.2": 10}, abs=0.01)
    assert imported("w.txt", "aicb", "--ranks-per-tor", 2, "--local-gbps", 8).ms == approx({"w": 11}, abs=0.01)


def test_a_pipeline_has_the_bubble_of_its_schedule(imported, tmp_path):
    layers(tmp_path, f"{KIND} 1 pp: 4 ga: 6 all_gpus: 8 pp_comm: 500.0", "start -1 0 NONE 0 0 NONE 0 0 NONE 0 0",
           *["a -1 4000000 NONE 0 0 NONE 0 0 NONE 0 0", "b -1 6000000 NONE 0 10000000 NONE 0 10000000 NONE 0 0"] * 6,
           "optimizer -1 5000000 NONE 0 0 NONE 0 0 NONE 0 0")
    run = imported("w.txt", "aicb", "--ranks-per-tor", 2)
    assert run.mb == {pair: 0.006 for tor in range(3) for pair in [(tor, tor + 1), (tor + 1, tor)]}
    assert run.ms["w"] == approx((6 + 4 - 1) * 30 + 5, abs=0.1)


def test_experts_exchange_tokens_where_their_ranks_are_placed(imported, tmp_path):
    layers(tmp_path, f"{KIND} 1 ep: 2", "moe -1 0 ALLTOALL_EP 2000000 0 NONE 0 0 ALLGATHER_DP_EP 6000000 0")
    (tmp_path / "p.csv").write_text("tor,rank\n9,3\n5,0\n3,1\n7,2\n")
    run = imported("w.txt", "aicb", "--placement", "p.csv")
    assert run.mb == {(5, 3): 1, (3, 5): 1, (7, 9): 1, (9, 7): 1, (5, 7): 3, (7, 5): 3, (3, 9): 3, (9, 3): 3}
    assert run.ms["w"] == approx(4, abs=0.01)


def test_a_list_of_calls_runs_stage_beside_stage(imported, tmp_path):
    def stage(number, *calls):
        return [f"[ pp_stage{number}: [rank{2 * number}, rank{2 * number + 1}] ]",
                "comm_type,comm_group,comm_group_size,msg_size,additional,count",
                "CommType.broadcast,CommGroup.dp_group,2,7000000,,1", "CommType.epoch_end,None,None,0,,1", *calls,
                "CommType.all_reduce,CommGroup.pp_group,2,1000000,,1", "CommType.epoch_end,None,None,0,,1"]

    (tmp_path / "w.csv").write_text("\n".join(
        stage(1, "CommType.irecv,CommGroup.pp_group,1,2000000,recv_prev,1",
              "CommType.all_reduce,CommGroup.dp_group,2,3000000,,1")
        + stage(0, "CommType.isend,CommGroup.pp_group,1,2000000,send_next,1")))
    run = imported("w.csv", "aicb", "--ranks-per-tor", 1)
    assert run.mb == {(0, 1): 7, (2, 3): 10, (3, 2): 3, (0, 2): 3, (1, 3): 3, (2, 0): 1, (3, 1): 1}
    assert run.ms == approx({"w.setup": 7, "w": 6}, abs=0.01)


@pytest.mark.parametrize("microbatches", [1, 2])
@pytest.mark.parametrize("first", ["grad_param_compute", "update"])
def test_the_work_of_an_iteration_is_no_part_of_a_microbatch(imported, tmp_path, microbatches, first):
    layers(tmp_path, f"{KIND} 1 pp: 4 ga: {microbatches} all_gpus: 4 pp_comm: 500",
           f"{first} -1 1 NONE 0 40000000 NONE 0 1 NONE 0 0",
           *["layer -1 1000000 NONE 0 1000000 NONE 0 1000000 NONE 0 0"] * microbatches,
           "optimizer1 -1 5000000 NONE 0 0 NONE 0 0 NONE 0 0")
    assert imported("w.txt", "aicb", "--ranks-per-tor", 1).ms["w"] == approx((microbatches + 3) * 3 + 45, abs=0.1)


def calls(folder, *stages, title=""):
    """Each stage has four ranks."""
    lines = [title]
    for number, stage in enumerate(stages):
        lines += [f"[ pp_stage{number}: [rank{4 * number} ~ rank{4 * number + 3}] ]",
                  "comm_type,comm_group,comm_group_size,msg_size,dst,src,additional,_elapsed_time,algbw",
                  *(f"CommType.{call}" + ",None" * (8 - call.count(",")) for call in stage)]
    (folder / "w.csv").write_text("\n".join(lines) + "\n")
    return "w.csv", "aicb", "--ranks-per-tor", 1


def refusal(heliostat, source, kind, *options):
    return heliostat("trace", "import", source, "--format", kind, "--out", "t.csv", *options, status=2).stderr


def test_a_collective_begins_or_ends_at_its_root(imported, heliostat, tmp_path):
    rooted = ["reduce,dp_group,4,1000000,2", "broadcast,dp_group,4,2000000,None,3"]
    assert imported(*calls(tmp_path, rooted)).mb == {(1, 0): 1, (0, 3): 1, (3, 2): 1, (3, 0): 2, (0, 1): 2, (1, 2): 2}
    assert "w.csv:4: its root is 4" in refusal(heliostat, *calls(tmp_path, ["reduce,dp_group,4,8,4"]))


def test_a_receive_of_a_gradient_does_not_hold_up_the_send_beside_it(imported, tmp_path):
    def exchange(*ways):
        return [f"i{way[:4]},pp_group,1,1000000,None,None,{way}" for way in ways]

    run = imported(*calls(tmp_path, [*exchange("recv_next", "send_next"), "all_reduce,dp_group,4,2000000"],
                          exchange("recv_prev", "send_prev")))
    assert run.mb[0, 4] == run.mb[4, 0] == 1 and run.ms["w"] == approx(1 + 1 + 3, abs=0.01)


def test_an_option_gives_the_size_of_expert_groups_that_the_calls_lack(imported, heliostat, tmp_path):
    source = calls(tmp_path, ["all_to_all,ep_group,None,2000000", "all_gather,tp_group,1,8",
                              "all_gather,tp_group,None,8"])
    assert "give --expert-ranks" in refusal(heliostat, *source)
    assert imported(*source, "--expert-ranks", 2).mb == dict.fromkeys([(0, 1), (1, 0), (2, 3), (3, 2)], 1)
    for call, cause in ("all_to_all,ep_group,4,8", "has 4 ranks"), ("all_reduce,dp_group,4,8", "does not apply"):
        assert cause in refusal(heliostat, *calls(tmp_path, [call]), "--expert-ranks", 2)


@pytest.mark.parametrize("title", ["sep=,", "Llama [draft]\nof May"])
def test_calls_may_stand_under_a_title(imported, tmp_path, title):
    assert imported(*calls(tmp_path, ["all_reduce,dp_group,4,2000000"], title=title)).mb[0, 1] == 3


@pytest.mark.parametrize("time_and_speed", ["7000000,None", "7.0,0"])
def test_the_times_of_computations_count_in_a_workload_and_in_a_log(imported, tmp_path, time_and_speed):
    stage = [f"computation,None,None,((2 4) (4 8)),None,None,,{time_and_speed}", "all_reduce,dp_group,4,2000000"]
    assert imported(*calls(tmp_path, stage)).ms["w"] == approx(7 + 3, abs=0.01)


@pytest.mark.parametrize("name", ["all_gather_into_tensor", "reduce_scatter_tensor"])
def test_calls_may_have_the_names_of_pytorch(imported, tmp_path, name):
    assert imported(*calls(tmp_path, [f"{name},dp_group,4,4000000"])).mb[0, 1] == 3


LAYER = "a -1 1 ALLREDUCE 8 1 NONE 0 1 NONE 0 1"


@pytest.mark.parametrize("settings, lines, message", [
    (f"{KIND} 2", [LAYER], "give --ranks N"),
    ("HYBRID_DLRM", [LAYER], 'w.txt:1: the workload\'s kind is "HYBRID_DLRM"'),
    (f"{KIND} 2 all_gpus: 4 cp: 2", [LAYER], 'w.txt:1: unknown setting "cp"'),
    (f"{KIND} 2 all_gpus: 4 checkpoints: 1 0", [LAYER], "w.txt:1: checkpoints must be 0"),
    (f"{KIND} 3 all_gpus: 4", [LAYER], "w.txt:1: 4 ranks do not divide"),
    (f"{KIND} 2 all_gpus: 4", [LAYER.replace("REDUCE", "REDUCEALLTOALL")], "w.txt:3: unknown collective"),
    (f"{KIND} 2 all_gpus: 4", [LAYER[:-2]], "w.txt:3: expected 12 words"),
    (f"{KIND} 2 all_gpus: 4", [LAYER, ""], "promises 2 layers, but the file has 1"),
    (f"{KIND} 2 all_gpus: 4 pp: 2 ga: 2", [LAYER], "does not repeat its layers"),
])
def test_aicb_names_what_it_cannot_read(heliostat, tmp_path, settings, lines, message):
    layers(tmp_path, settings, *lines)
    done = heliostat("trace", "import", "w.txt", "--format", "aicb", "--ranks-per-tor", 1, "--out", "t.csv", status=2)
    assert message in done.stderr and not (tmp_path / "t.csv").exists()


@pytest.mark.parametrize("text, message", [("0,1\n0,2", "p.csv:3: rank 0 is placed twice"),
                                           ("0,1\n2,2", "rank 1 has no ToR")])
def test_a_placement_gives_each_rank_one_tor(heliostat, tmp_path, text, message):
    layers(tmp_path, f"{KIND} 2 all_gpus: 2", LAYER)
    (tmp_path / "p.csv").write_text("rank,tor\n" + text)
    command = ("trace", "import", "w.txt", "--format", "aicb", "--out", "t.csv")
    assert message in heliostat(*command, "--placement", "p.csv", status=2).stderr
    assert "needs either --ranks-per-tor" in heliostat(*command, status=2).stderr


@pytest.fixture(scope="module")
def schema(tmp_path_factory):
    folder = tmp_path_factory.mktemp("schema")
    subprocess.run(["protoc", "-I", Path(__file__).parents[2] / "api", f"--python_out={folder}", "chakra.proto"],
                   check=True)
    sys.path.append(str(folder))
    return importlib.import_module("chakra_pb2")


def node(number, kind, after=(), us=0, inputs="", **attributes):
    types = {bool: "as_bool", int: "as_int64", str: "as_string", dict: "as_flags"}
    return {"id": number, "name": "op", "type": kind, "data_parents": after, "control_parents": [999],
            "duration_us": us, "inputs": {"values": inputs},
            "attributes": [{"name": name, types[type(value)]: value} for name, value in attributes.items()]}


def ranks(schema, folder, *graphs):
    for rank, nodes in enumerate(graphs):
        messages = [schema.Header(version="0.0.4"), *(schema.Node(**each) for each in nodes)]
        data = b"".join(_VarintBytes(each.ByteSize()) + each.SerializeToString() for each in messages)
        (folder / f"j.{rank}.et").write_bytes(gzip.compress(data) if rank == 1 else data)


def test_a_collective_is_counted_once_and_waits_for_its_slowest_rank(imported, schema, tmp_path):
    ranks(schema, tmp_path, *([
        node(9, COMPUTE, [3, 4], us=500),
        {**node(1, COMPUTE, us=1000 * (rank + 1)), "control_parents": [9]},
        node(2, COLLECTIVE, [1], us=7, is_cpu_op=True),
        node(3, COLLECTIVE, [2], us=99999, comm_type=ALL_GATHER, comm_size=MB),
        node(4, COMPUTE, [1], us=2000)] for rank in range(4)))
    for source in ("j.2.et", "j", "."):
        run = imported(source, "chakra", "--ranks-per-tor", 2)
        assert run.mb == {(0, 1): 3, (1, 0): 3} and run.local == 6 * MB
        assert run.ms == approx({"j": 4.007 + 3 + 0.5}, abs=0.003)


def test_groups_come_from_metadata_or_from_a_file(imported, schema, tmp_path):
    def graph(rank, describes):
        groups = json.dumps([{"pg_name": "0", "ranks": []}, {"pg_name": str(1 + rank % 2), "ranks": lists[rank % 2]}])
        return [node(1, METADATA, inputs=str([groups]) if describes else ""),
                node(2, COLLECTIVE, comm_type=ALL_REDUCE, comm_size=MB * (1 + rank % 2), pg_name=str(1 + rank % 2)),
                node(3, COLLECTIVE, [2], comm_type=BARRIER),
                node(4, COLLECTIVE, [3], comm_type=BROADCAST, comm_size=4 * MB, comm_src=3, pg_name="0")]

    lists = [[0, 2], [1, 3]]
    (tmp_path / "g.json").write_text(json.dumps({"1": lists[0], "2": lists[1]}))
    for options in ((), ("--comm-groups", "g.json")):
        ranks(schema, tmp_path, *(graph(rank, not options) for rank in range(4)))
        run = imported("j", "chakra", "--ranks-per-tor", 1, *options)
        assert run.mb == {(0, 2): 1, (2, 0): 1, (1, 3): 2, (3, 1): 2, (3, 0): 4, (0, 1): 4, (1, 2): 4}
        assert run.ms["j"] == approx(6, abs=0.01)


def test_a_receive_waits_for_the_send_of_its_tag(imported, schema, tmp_path):
    ranks(schema, tmp_path,
          [node(1, RECEIVE, comm_src=1, comm_tag=8), {**node(2, COMPUTE, us=5000), "control_parents": [1]},
           node(3, RECEIVE, comm_src=1, comm_tag=7),
           node(4, COLLECTIVE, [2, 3], comm_type=ALL_TO_ALL, comm_size=8 * MB)],
          [node(1, SEND, comm_dst=0, comm_tag=7, comm_size=MB),
           node(2, SEND, [1], comm_dst=0, comm_tag=8, comm_size=2 * MB),
           node(3, COLLECTIVE, [2], comm_type=ALL_TO_ALL, comm_size=2 * MB)])
    run = imported("j", "chakra", "--ranks-per-tor", 1)
    assert run.mb == {(1, 0): 4, (0, 1): 4} and run.ms["j"] == approx(1 + 2 + 5 + 4, abs=0.01)


SUM = {"comm_type": ALL_REDUCE, "comm_size": 8}


def test_a_stream_runs_its_kernels_and_collectives_in_turn(imported, schema, tmp_path):
    graph = [node(1, COMPUTE, us=9000, is_cpu_op=True, stream=7), node(2, COMPUTE, us=9000, stream=8),
             node(3, COMPUTE, us=4000, stream=7), node(4, COLLECTIVE, stream=7, comm_type=ALL_REDUCE, comm_size=MB),
             node(5, COMPUTE, us=6000, stream=7)]
    ranks(schema, tmp_path, graph, graph)
    assert imported("j", "chakra", "--ranks-per-tor", 1).ms["j"] == approx(11, abs=0.01)


def test_a_cycle_of_control_parents_frees_only_its_own_nodes(imported, schema, tmp_path):
    graph = [node(1, COMPUTE, us=4000), {**node(2, COMPUTE, us=4000), "control_parents": [1]},
             node(3, COLLECTIVE, [2], **SUM), node(4, COMPUTE, [5]), {**node(5, COMPUTE), "control_parents": [4]}]
    ranks(schema, tmp_path, graph, graph)
    assert imported("j", "chakra", "--ranks-per-tor", 1).ms["j"] == approx(8, abs=0.1)


def test_given_groups_are_used_or_refused(heliostat, imported, schema, tmp_path):
    (tmp_path / "g.json").write_text(json.dumps({"1": [0, 1], "2": [2, 3]}))
    options = ("--ranks-per-tor", 1, "--comm-groups", "g.json")
    ranks(schema, tmp_path, *([node(1, COLLECTIVE, comm_group=1 + rank // 2, **SUM)] for rank in range(4)))
    assert set(imported("j", "chakra", *options).mb) == {(0, 1), (1, 0), (2, 3), (3, 2)}
    ranks(schema, tmp_path, *[[node(1, COLLECTIVE, **SUM)]] * 4)
    done = heliostat("trace", "import", "j", "--format", "chakra", "--out", "u.csv", *options, status=2)
    assert "--comm-groups has no effect" in done.stderr


@pytest.mark.parametrize("first, second, message", [
    ([node(1, COLLECTIVE, **SUM)], [], 'j.0.et: node 1 "op": rank 1 of its group never makes this call'),
    ([node(1, COLLECTIVE, **SUM)], [node(5, COLLECTIVE, comm_type=0, comm_size=9)], "is not that of node 1 of rank 0"),
    ([node(1, COLLECTIVE, comm_type=12, comm_size=8)], [], "unknown comm_type 12"),
    ([node(1, COLLECTIVE, comm_type=0)], [], "it has no comm_size"),
    ([node(1, COLLECTIVE, pg_name="4", **SUM)], [], "give --comm-groups"),
    ([node(1, COLLECTIVE, involved_dim={"values": [True, False]}, **SUM)], [], "involved_dim"),
    ([node(1, SEND, comm_size=8)], [], "it has no comm_dst"),
    ([node(1, SEND, comm_size=8, comm_dst=2)], [], "only ranks 0 to 1 have a file"),
    ([node(1, SEND, comm_size=8, comm_dst=1)], [], "no send or receive to match it"),
    ([node(1, METADATA, inputs='[{"pg_name": "0", "ranks": [], "group_size": 4}]')], [], "there are files for 2"),
    ([node(1, 40)], [], "node 1: unknown type 40"),
    ([node(1, COMPUTE), node(1, COMPUTE)], [], "two nodes have the id 1"),
    ([node(1, COMPUTE, [7])], [], "node 1 waits for node 7"),
    ([node(1, COMPUTE, [2]), node(2, COMPUTE, [1])], [], "node 1 is in a cycle"),
    ([node(1, COLLECTIVE, **SUM), node(2, SEND, [1], comm_size=8, comm_dst=1)],
     [node(1, RECEIVE, comm_src=0), node(2, COLLECTIVE, [1], **SUM)], "wait for each other in a cycle"),
])
def test_chakra_names_what_it_cannot_read(heliostat, schema, tmp_path, first, second, message):
    ranks(schema, tmp_path, first, second)
    command = ("trace", "import", "j", "--format", "chakra", "--ranks-per-tor", 1, "--out", "t.csv")
    assert message in heliostat(*command, status=2).stderr
    (tmp_path / "j.0.et").write_bytes((tmp_path / "j.0.et").read_bytes()[:12])
    assert "j.0.et: after 0 nodes, it is cut short" in heliostat(*command, status=2).stderr


@pytest.mark.parametrize("call, number, ranks_per_tor, ms", [
    ("all_reduce", 0, 4, 48), ("all_reduce", 0, 2, 48), ("broadcast", 5, 4, 32), ("broadcast", 5, 2, 32),
    ("all_to_all", 6, 4, 24), ("all_to_all", 6, 2, 8), ("scatter", 4, 4, 24), ("scatter", 4, 2, 8),
    ("all_reduce", 0, 1, 6)])
def test_no_rank_outruns_its_local_speed(imported, schema, tmp_path, call, number, ranks_per_tor, ms):
    options = ("--ranks-per-tor", ranks_per_tor, "--local-gbps", 1)
    stage = [f"{call},dp_group,4,{4 * MB}", "all_reduce,pp_group,2,8"]
    assert imported(*calls(tmp_path, stage, stage)[:2], *options).ms["w"] == approx(ms, abs=0.01)
    (tmp_path / "g.json").write_text('{"1": [0, 1, 2, 3]}')
    graph = [node(1, COLLECTIVE, comm_type=number, comm_size=4 * MB, pg_name="1"), node(2, COLLECTIVE, [1], **SUM)]
    ranks(schema, tmp_path, *[graph] * 4, [node(1, COLLECTIVE, **SUM)])
    assert imported("j", "chakra", *options, "--comm-groups", "g.json").ms["j"] == approx(ms, abs=0.01)


def test_local_speed_limits_an_uneven_exchange_and_a_receive_that_has_no_size(imported, schema, tmp_path):
    def exchange(size, after=()):
        return node(3, COLLECTIVE, after, comm_type=ALL_TO_ALL, comm_size=size)

    ranks(schema, tmp_path, [node(1, SEND, comm_dst=1, comm_size=MB), exchange(3 * MB)],
          [node(1, RECEIVE, comm_src=0), exchange(9, [1])], [exchange(9)])
    assert imported("j", "chakra", "--ranks-per-tor", 2, "--local-gbps", 1).ms["j"] == approx(8 + 8, abs=0.01)


@pytest.mark.parametrize("ids", [[1, 2, 3, 4, 5], [5, 4, 3, 2, 1], [3, 1, 5, 2, 4]])
def test_a_chain_of_control_parents_with_a_back_edge_still_runs_in_turn(imported, schema, tmp_path, ids):
    graph = [{**node(each, COMPUTE, us=4000), "control_parents": [ids[place - 1]]} for place, each in enumerate(ids)]
    ranks(schema, tmp_path, *[[*graph, node(6, COLLECTIVE, ids, **SUM)]] * 2)
    assert imported("j", "chakra", "--ranks-per-tor", 1).ms["j"] == approx(20, abs=0.1)


def test_roots_may_be_written_as_pandas_does(imported, tmp_path):
    plain = imported(*calls(tmp_path, ["reduce,dp_group,4,1000000,2", "broadcast,dp_group,4,2000000"])).mb
    floats = ["reduce,dp_group,4.0,1000000,2.0,nan", "broadcast,dp_group,4.0,2000000,nan,nan"]
    assert imported(*calls(tmp_path, floats)).mb == plain


def test_roots_may_be_ranks_of_the_whole_job(imported, tmp_path):
    def sent(*roots):
        stages = (["all_reduce,tp_group,2,8", f"reduce,dp_group,2,1000000,{a}", f"reduce,dp_group,2,3000000,{b}"]
                  for a, b in roots)
        return imported(*calls(tmp_path, *stages)).mb

    assert sent((1, 3), (6, 4)) == sent((0, 1), (1, 0))


def test_too_many_iterations_are_refused_after_the_first(heliostat, tmp_path):
    source = calls(tmp_path, ["all_reduce,dp_group,4,8"] * 4094)
    assert "--iterations may be at most 4096" in refusal(heliostat, *source, "--iterations", 4097)
