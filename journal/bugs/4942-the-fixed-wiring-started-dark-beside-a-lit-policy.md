# 4942. The search's fixed wiring started dark, beside a policy that started lit

**How it showed.** A model that read the changes to the benchmarks saw that the fixed wiring's one step had moved from 0 to 1 µs.

**Cause.** On slow optics, a rehearsal starts with the default policy's ports lit, and so does a staged step at zero. One test expects the fixed wiring to take a dark time, and its seed has optics of 47 ms.
Moving the step kept that test passing, but cost only the rival a dark time. On that seed it dropped 16.5% of the bytes, where it drops 15.0% if it starts lit, and the policy 14.4%. The search calls half a point a lead.

**Fix.** The step is at zero again. That test now sets quick optics, with the same assertions. A new one asks that on slow optics both start lit, and fails without the fix.
`bench/slow_optics.py` has a fixed wiring of its own, which was not affected.
