# 4761: waves slowed the steps of a collective

In recursive halving, each ToR needs all 16 ports for a new peer every 20 ms. [Waves](../waves.md) lit half of them a dark time late, or never: 31,536 circuits of 40,960, and 10.8% dropped in place of 9.5% with steps of 25 ms.

A second wave is a dark time late, which only lasting traffic makes up for. So a sender now moves in waves only if most of its lit circuits are eight flight times old. `shift` on the recommended fabric drops within 5% of what it did by the old rule, at 1.7 and 1.8 times its load.

One old circuit was enough at first. Then seed 770047 of `bench/search`, which has an exchange beside lasting jobs, dropped 6.0% in place of 4.5%. It now drops 5.4%, so some of that loss remains.

My first guess was to leave out senders that would overflow even with their relays. These senders would not, so that mended nothing, and it broke the test of waves.

Three tests of `test_patterns.py` failed without the fix.
