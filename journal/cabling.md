# Spines made of several devices

## Problem

Until 0.6.0 a demand-aware spine was one device with a port for every ToR. Switches that move in milliseconds have at
most 576 ports, so at 4,096 ToRs a spine has to be built of several. The planner, the switch agent, the emulator and
the checks of schedules all need to know how, and they must agree with the list by which someone lays the fibres.

## One description for every cabling

The options were a class for each pattern, with its own arithmetic, or one table that is built from the list of fibres.
The arithmetic is smaller, but an operator's own list needs the table anyway, and two descriptions can differ. So a
pattern only generates fibres, and `Cabling` is always built from fibres. What `fabric cabling` prints is then, by
construction, what the controller plans with. Building it takes about 20 ms at 4,096 ToRs.

Every rule reduces to one: a circuit takes a place in the *bundle* from its sender's device to its receiver's, and a
bundle has a capacity. No fibres is a capacity of 0, and a device with itself never fills. One stage, two stages and
meshes need no separate cases. A look-up is two reads and an addition. With one device to a spine there are no tables.

## How two stages group the ToRs

First fit with no moves, in a throwaway script: 4,096 ToRs, 16 spines, and 14 circuits wanted from each ToR. The figures
are the share placed, in percent, when each ToR wants all 14 with its neighbour / with random partners. One draw.

| Groups | 576 ports, either kind | 128, one-way | 128, duplex |
|---|---|---|---|
| Blocks of neighbours | 16.1 / 98.8 | 3.6 / 94.0 | 3.6 / 93.9 |
| One random draw for all spines | 100 / 98.7 | 86.9 / 93.9 | 86.9 / 93.8 |
| **A draw for each spine** | 100 / 98.8 | 91.8 / 94.5 | 91.8 / 94.2 |
| The same, with inputs and outputs drawn apart | 100 / 98.8 | 92.1 / 94.5 | 83.6 / 90.1 |

Blocks are the easiest to lay, and fail on the commonest traffic, as neighbours all crowd into one bundle. Drawing inputs
and outputs apart costs duplex up to eight points: with one draw, bundles (i, j) and (j, i) fill together, so a link has
one chance to be blocked, not two. At 576 ports any random draw will do.

The draws are fixed for good, since people lay fibres by them. A test holds their checksums.

`pods` makes equal blocks, 512 ToRs at 576 ports, and not seven of 576 and one of 64. Jobs come in powers of two, and
the small last pod would be of little use.

## Where an operator's own list is kept

A fabric file is copied to every machine's share, into each result, and into a comparison's winner. A file that it
names would have to be copied, listed and checked in each of those places, and one that was missed would silently give
another fabric. So whatever writes a fabric file puts the list in it, as the value of `cabling`, in the same CSV. That
is 6 MB at 4,096 ToRs, which takes 0.4 s to load, and 48 MB and 4 s at 32,768. The limit of 16 MiB on TOML exists
because the parser makes a node of every number; a long string is one node, so those have their own limit.

Text from the network may not name a file, or a client could have a replica read any path and quote it in an error.

To read the list like any other CSV, with titles, semicolons and gzip, `formats/text` became a layer below `fabric`.

## What is refused

A ToR that lacks a fibre on some spine could have been allowed. It is refused, because a list that was cut short would
then load as a smaller fabric, and since everything else may assume that each ToR has a link to each spine. A device
may not serve two spines, as each spine's agent must be the only owner of its devices.

Growth is refused on a cabled fabric: another number of ToRs draws other groups, which the committed circuits may not fit.

## A wrong guess

The check for useless fibres reported line 0. I looked for a missed case, but g++ 12 compiles
`(condition ? one : other).*member = value` into a store to a temporary. The code now binds a reference first.
