# 5164. A host still held bytes a second after the last fault

**Open, and not traced.** No byte was lost or miscounted.

**Found by** fault seed 2014668 on `2bce06dc`, in its trial of relays: `fault_sim --first 2014668 --seeds 1 --verbose`. That seed passes on `24750c4a`, though any change of timing gives a seed another course.

**How it showed.** The fabric has four ToRs, a packet network of 50 Gb/s and three demand-aware spines. A second after the last fault, the check of convergence said "tor:2 still holds bytes".

**What is known.** In a scratch build with a longer limit, the host emptied by itself about 40 ms past the limit, and the rest of the seed passed.
After its traffic ended, it held 351 MB for 7 looks, 322 for 8, 270 for 35, and then none. Each fall was counted as *delivered* at that host, so the bytes had reached their receiver, and were waiting for its servers.

**A guess.** A slow receiver's queue is booked only when something wakes its host. If so, the metrics of an emulated host can lag, and the queue may simply need over a second. The test's limit was left as it is.
