# What a Linux ToR diverts

## The problem

The rules took every packet that left a static interface for another rack. Seven bugs came of that: 2402, 2403, 2405, 2409, 2410, 2413 and 2416.
The rule is now that a ToR diverts only its rack's own traffic, once, after the host's policy, and changes nothing else.

## Protection that comes after the rules

The kernel runs nftables egress chains, then `tc`, then the interface's own work, and then all that again for each interface beneath.

| Option | Verdict |
|---|---|
| Hook last among the egress chains | Done. It covers the usual firewall at no cost |
| Divert with a last `tc` filter | Not built. An earlier filter that accepts a packet ends the list, and tunnels would still follow |
| List the kinds of interface that encipher | Not built. VXLAN may run inside IPsec, and a new kind would leak |
| List the kinds that are plain, and leave all else alone until the operator says otherwise | Chosen. Tunnels and filters have a key each, so that leave for one does not give up the other |

Traffic that is left alone is not counted either, or it would earn circuits that carry nothing.

## Doing without the mark

nft's language cannot use one lookup's result as the next one's key, so the mark carried it.

| Option | Verdict |
|---|---|
| Use the mark only if it is 0, and clear it after | Not built. A host that marks its packets would get no circuits |
| Keep the old mark in the packet's priority | Not built. That is the host's too |
| Key counters and circuits by prefix | Not built. A circuit to a rack with thousands of prefixes would take as many elements |
| A chain for each ToR | Not built. At 4,096 ToRs it is tens of thousands of rules for each load |
| Chain the lookups in the kernel's registers, over netlink | Chosen |

nft would list such a rule in words that its grammar lacks, and a firewall that saves and loads all rules would then fail. So each map's value is a pair, and the key is taken from its
second half, which nft does not follow. It lists a constant that matches nothing. That rests on how nft reads registers, so the tests save and load the rules. Only nft 1.0.6 was tried.

Two tries failed. A pair of marks is listed with its bytes reversed, so a saved copy clashed with the live table; a pair of addresses is listed as it is. And with `type time` in the circuits' key no element could be added, so that map keeps `typeof meta time`.

On a machine at a load of over 50, the lab gave a median retarget of 16.9 ms and 3.1 times the throughput, within the range of [earlier runs](linux-tors.md). The cost for each packet was not measured.
