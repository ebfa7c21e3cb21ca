# 570. The fast engine gave a fibre away before it was released

**Found by** a search for the capacity of `squeeze` on duplex devices of 128 ports. No release had it.

**How it showed.** One trial in some hundreds ended with "promise 2 was broken: no fibre was free". The circuit had come up 6 µs too soon.

**Cause.** A move that waited for a fibre, and was called off meanwhile, gave the fibre back as of that moment, though its last holder had yet to release it.

**Fix.** A port remembers when its fibre comes free, and passes that on.

**Test.** `FastCabledSwitches.AMoveThatIsCalledOffPassesOnItsWaitForAFibre`.
