# 3317. On a network that is short of packets, a start sometimes takes over 30 s (open)

**Found by** `test_crowded_start.py`, in CI. It had passed twice that day on busy cores.

**How it showed.** 20 hosts on 6,000 packets a second were not ready after 30 s. The script keeps no log of a run.

**Cause.** Not traced. It is older than the latest fixes: 21 more runs at `5ebd97ad` took 12 to 28 s each, and 21 at `dec68873` beside them took 12 to 21 s. None failed.
In the slowest, two leaders stepped down within 0.6 s as no majority answered, and five more terms passed in 18 s before the next was elected. So the time may go to elections whose votes queue behind the hosts' packets. It belongs with [761](761-an-overwhelmed-emulation.md).

**With fewer heartbeats.** Once links at rest shared one heartbeat, starts were timed again beside `a6789b72`, but only at a load of 150 on 32 cores, which starves both.
The old program took 21, 26, 35 and 46 s, with its set-up, and failed once. The new one took 17, 17, 17 and 29 s, and failed twice. So that change is not shown to have fixed this, and a quiet machine must decide.
One more start of the new program kept its log. It was ready in term 5, about 7 s after the first election. Two leaders stepped down within 0.6 s as no majority answered, and their followers had heard of them only after 0.3 to 0.7 s. A third stepped down for its slow links.
So replicas' messages do wait for longer than a leader does.

**Not tried.** It was found too late to test a change to elections.

**Cost.** None, as it is open.

**Test.** That test is unchanged, and so can fail now and then. It passes too often to be a strict expected failure.

## With fewer heartbeats

[Shared heartbeats](../heartbeats.md) shortened the start, and did not close this. With a session for each node, at a load of about 130, it took 20 s before and 8 to 16 s after, in one run and four.
As the test starts them, in one session and at a load of 150, it took 21 to 46 s before and 17 to 29 s after, but still failed twice in six runs, against once in five.

The network stays full once the handshakes are over: 5,100 packets a second, with 250 to 450 queued. Connections are then at their slowest whatever they carry, so their number sets the load, and not the messages.
The 128 between gateways and switches send over a quarter of the packets, and the 80 between replicas and switches about a sixth.

On a quiet machine, with shared heartbeats and before streams, 18 starts of 18 were ready, in 8.0 to 12.6 s.
