/*
 * One log of 0.5.0 is upgraded twice, from copies of the replicas' folders. Each upgrade draws an identity, and a
 * switch keeps that of the log that it obeys.
 *
 * Checked: a leader that the switch accepts holds every acknowledged write that the operator has not given up.
 *
 * Going back gives up the upgraded log, and may leave the switch's folder as it is: 0.5.0 never opens that. So the
 * step changes nothing that a switch can see, and the copies may as well have been started by mistake. 0.5.0 admits
 * the switch's boot in the copies, though. The operator may also return to the first upgrade, and give the copies up.
 *
 * Each macro tested with #ifdef removes one safeguard; see spec/check.
 */
byte logs, obeyed;
byte holds[3], written;
bool readmitted; /* The copies show that 0.5.0 ran in the switch's place after the first upgrade. */

/* Known only to the checker. */
byte acknowledged;
bool went_back;

#ifdef THE_LATER_UPGRADE_WINS
#define ACCEPTS(log) (obeyed <= log)
#elif defined(A_LATER_ADMISSION_WINS)
#define ACCEPTS(log) (obeyed == 0 || obeyed == log || log == 2 && readmitted)
#else
#define ACCEPTS(log) (obeyed == 0 || obeyed == log)
#endif

/* Having gone back, the operator no longer runs the first log. */
inline write(log) {
  d_step {
    log <= logs && written < 3 && ACCEPTS(log) && !(log == 1 && went_back);
    obeyed = log;
    assert((acknowledged & ~holds[log]) == 0);
#ifdef DENY_GOING_BACK
    /* Not a flaw: the counterexample shows that the second log can take over from one that took writes. */
    assert(log == 1 || holds[1] == 0);
#endif
    holds[log] = holds[log] | 1 << written;
    acknowledged = acknowledged | 1 << written;
    written++
  }
}

active proctype cluster() {
end:
  do
  :: d_step { logs < 2; logs++ }
  :: write(1)
  :: write(2)
  :: d_step { logs == 1 && !went_back; went_back = true; acknowledged = 0 }
  :: d_step { logs == 1 && went_back; readmitted = true }
#ifndef NO_RETURN
  :: d_step { logs == 1 && went_back && obeyed == 1; went_back = false }
#endif
  /* The operator tells the switch: by putting back its folder too, or by forcing a resume. */
  :: d_step { went_back && obeyed == 1; obeyed = 0 }
  od
}
