# Health of links, not of nodes

## The problem

Hosts judged a spine by their own link to it, and another host by a vote of the spines. Both are right when a whole process fails. When one link failed, in
namespaces with a firewall rule between two machines, the vote hid it: 100% of a pair's bytes were lost for as long as the rule stood.

## Options

| Option | Why or why not |
|---|---|
| Take the whole spine out once it misses any host | One dead host is missed by every spine. Sparing those, two broken links on the two static spines of a small fabric still leave nothing |
| Have the leader decide | Static and rotor paths must work with no controller |
| **Believe each spine about its own links** | The lists were already in every message, so it costs no packet |

A broken link is a run of ports on one spine, kept in a sorted list. It is empty in a healthy cluster, so each choice of path pays one test. The routers already
avoided drained ports, and take broken ones in the same call. A host that no spine reaches is still marked down as a whole, which keeps the list short and the cause of its drops `tor_down`.

## Counting the pairs that are cut off

The count treated a rotor with one drained port as wholly out, which refused safe drains, and would have called a fabric with two broken links partitioned. It is now exact, and is
compared with a plain search on 600 random fabrics with drains and broken links. A rotor's sweep of consecutive ToRs is one run of bits, so a hop from a set of ToRs costs a few operations a spine.

## What is left

The link model takes a broken link's spine to be whole for the other hosts, so loads near it are a little off. Bytes and their causes stay exact.
