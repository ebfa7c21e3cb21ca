# 2502. Above 128 ToRs, the rotors that were left carried more than their links

**Found by** a model that tested rehearsals.

**How it showed.** With three rotors of eight drained, a ring of 260 Gb/s dropped nothing on links that hold 225.

**Cause.** The solver did limit a pair to the share of relays that lead on, but then told its host that all the rest of the uplinks was spare. The host used it, and no relay was charged.
Every pair was also given a direct link and the mean share of relays, though a generated rotor joins each ToR to one run of neighbours, so that some pairs have neither.

**Fix.** `WorkingRotors` keeps who reaches whom as sets of bits, drained ports included. A pair gets its own link only if it has one, and only the relays that lead on, and so does its spare room.
Spread bytes that the model had sent straight now go to a ToR that the source has a link to. Before, the dispatcher relayed them, and they counted under the wrong path.

**What failed.** With all links taken as equally wide, 2 seeds of 600 carried 10% too much: the spare slots lead to a ToR's next neighbours, which are absent together.

**Cost.** The ring drops 34%: five rotors of eight carry less than a fabric built with five, as a pair can use only five eighths of its source's relays.
While some pair lacks a link, the sets take a quarter of a byte for each pair, or 4 MB at 4,096 ToRs.

**Test.** `PartsOut` in `tests/data_plane/parts_out_test.cpp`; see [the bound](../link-bounds.md).
