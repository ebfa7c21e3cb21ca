# Prices

## Problem

`capacity` compared fabrics with the same number of uplinks, as though every port cost the same. A buyer compares for the same
money. Two stages of devices double the dearest ports, and an electrical network pays for a transceiver at every hop.

## Options

| Option | Verdict |
|---|---|
| One total price in each fabric file | A sweep changes the numbers of spines and devices, and the total would not follow |
| A price for each device | It fits demand-aware spines, but static spines and rotors have no size in the fabric file |
| **A price for a port of each kind** | Follows every sweep, and is how published comparisons state their inputs |

Nothing here could be measured, so these are judgements:

- All ports of a device count, used or not. At 4,096 ToRs and 576 ports that is 12.5% more than are cabled to ToRs, and it is what
  one pays. Counting only used ports would hide that a 136-port device is wasted on 32 blocks.
- The ToRs' uplinks are a kind of their own. They are the same in a sweep of `split`, but they are often most of the price, and
  leaving them out would overstate every ratio.
- The packet network is counted as two tiers. One of 4,096 ToRs probably needs three, so its price is understated, which errs
  against optical circuits. A buyer can raise the port's price to suit.
- There are no default prices. Any would be out of date, and a verdict that rests on them would look like a measurement.
- A fabric with no prices is not free. If one candidate lacks them, none is ranked by them.

The figure is the scale divided by the price, and not bits a second for the price, as a trace of flows has no rate. Tables show it as
a share of the best candidate's, since the bare quotient means nothing to a reader.
