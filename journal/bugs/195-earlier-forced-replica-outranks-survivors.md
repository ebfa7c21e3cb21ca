# 195. A replica that was forced earlier, and then given up, outranked the survivors

**Found by** a model that tested the core.

**How it showed.** After a power cut, replica 2 was forced alone, and served nothing. It dropped out, and the others were forced without it and
took a pin. When it came back, half of the time every switch went over to it, and `status` advised stopping the survivors. That lost the pin.

**Cause.** Both resumes had the count 1, so random bits ordered them. Their dates were compared only between different logs. The model had
allowed this: it retired the branch that a resume left, but not one that was forced earlier and had never served.

**Fix.** `spec/forced.pml` now retires every earlier branch, and fails without these rules:

- A switch refuses a resume that is dated before its own, in the same log too.
- It refuses a rival, which has the same count of resumes, whatever its date. Clocks can be wrong after a power cut.
- A replica takes no term from a log that was forced earlier and has the higher generation. That log gives way only to a rival: with a wrong
  clock, the model showed the date alone overwriting acknowledged writes.

`force-resume` and `clone` choose their log by date too. `force-resume` first leaves out the logs that most switches have shut out, which needs no clock.

**What failed.** At first the later log also ignored a leader that had added it as a member. A storm (seed 2202) then never converged. Such a leader
has passed the switches, so it is followed.

**Cost.** A switch that obeyed the losing rival always needs one more `force-resume`, where chance used to decide. A wrong clock and two
resumes in a row on the side that was given up, together, can still let that side win.

**Tests.** `ForcedAndGivenUp` in `tests/sim/switch_quorum_test.cpp`, `RefusesAResumeThatItsLeaderGaveUp...` in `tests/switch/epoch_gate_test.cpp`,
`TwoResumes` in `tests/consensus/forced_resume_test.cpp`, and seven cases of `spec/check`.
