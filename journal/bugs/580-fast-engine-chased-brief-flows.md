# 580: the fast engine lit circuits for flows that the full one never reports

**Seen.** On `incast` at 160 ToRs, the fast engine lit 246 circuits and the full one 46. That was harmless until idle circuits began to relay. The flows' median was then 0.64 ms for 0.68.

**Cause.** A real host settles a flow's first read only together with its second. The fast engine reported the first alone if a window ended between them, so one flow in ten that had already ended was shown at 400 Gb/s.

**Wrong guess.** That it came from the host's sweeps, which end a flow's demand up to 5 ms later than the fast engine did. Modelling those alone gave 272 circuits. It was kept, since the rows then match.

**Fix.** Those reads wait for the next answer of the link model. It now lights 89, and the medians agree on five seeds.

**Test.** `test_flows_that_end_within_a_read_get_no_circuits_in_either_engine`.
