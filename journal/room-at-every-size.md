# Room on the relays, at every size

`RotorBound` now covers every pair, and decides whether a move that gains nothing may go. See bugs [816](bugs/816-drain-among-many-pairs-overfilled-relays.md) and [814](bugs/814-one-absent-rack-holds-back-drains.md).
