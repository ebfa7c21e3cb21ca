/*
 * A switch agent and one port of its gNMI device (src/drivers/gnmi). spec/handshake.pml takes it from there.
 *
 * Checked: whenever the agent takes the port for lit, the hardware has it tuned to the peer that the agent wants, and
 * no Set that is on its way will change that. And a circuit that a killed boot granted stays lit until its lease ends.
 *
 * A Set is checked against the election id on entry, and lands later, even after its agent has died or given up on
 * it. The hardware follows the configuration when it likes, and may skip steps. The state follows the hardware in the
 * same way, and its peer may be the configuration's. Notifications come in order, but late, and have no timestamps.
 * The agent may give up on a move whose report is yet to come. Its port then rests: it is disconnected, and is not
 * connected again until the device has acted on that and its state has caught up. A new contact waits for that too.
 * A Set may fail with any code. It has then landed, or landed in part, or been dropped, or may yet land. Its port waits
 * until it can land no more, and the agent then reads the configuration to learn which.
 * A new contact waits for the Sets of the last, unless it has a record that the last stopped with all of them answered.
 * An agent also marks the ports of each Set, inputs and outputs, in memory that outlasts it, until no Set can land and
 * no port rests. If it is killed, its successor makes contact at once. It leaves the marked ports alone until the wait
 * is over, and then reads their configuration again, while the subscription runs on.
 * A ToR may hold the killed boot's lease for any time, even past that wait. Ordered moves wait for it, as in
 * spec/handshake.pml. The agent's own do not: it clears what it finds unlit, and sets a port again once that has thawed.
 * So the first such setting moves nothing if the circuit has been lit throughout, and there must be no second.
 * Only the log knows which boot was the last, and a log that has been forced may have lost that.
 * Left out: faults of the device, which cut a circuit whatever the agent does; a Set that lands later than the
 * device's timeout allows; and the agents of other spines, which are in spec/claims.pml.
 *
 * Each macro tested with #ifdef removes one safeguard; see spec/check.
 */
#define SETS 5
#define CONTACTS 2
#define DARK 0
#define TUNING 1
#define TUNED 2
#define ASKED 3

/* The device. Peer 0 is none. */
byte config_peer, peer, status, shown_peer, shown_status, master;
bool config_open, open, peer_first;
chan orders = [SETS] of { byte, bool };
chan notifications = [2] of { byte, byte };

/* The Set that each contact has under way, and whether it is past the check of its id. */
bool flying[CONTACTS], entered[CONTACTS], flying_open[CONTACTS];
byte flying_peer[CONTACTS];

/* The agent. A restart and a lost contact both start the next contact. */
byte contact, sets, set_peer, light;
bool in_contact, set_open, peer_shown, awaited, lit, doubted, resting;

byte heard_peer, heard_status;

/* One Set of a run may fail. These are the port as it was before that Set, until the Set has been judged. */
bool has_failed, unjudged, was_open, was_shown, was_doubted, was_resting;
byte was_peer, was_light;

/* Boots are numbered from 1, which came before the first contact and left a record that it stopped in order. */
byte recorded_boot = 1, logged_boot;
bool forced;

/* The marks of this port and of output 1. `rival` is a Set of the first contact that gives output 1 to another input. */
bool marked, output_marked, rival, killed, frozen, output_frozen;

/* The peer that a ToR may still send to, or 0. `moves_unasked` lets the next Set go without waiting for that. */
byte leased_peer, settings_due;
bool lit_throughout, moves_unasked;

#ifdef SET_AGAIN_FOR_EACH_PORT
#define SETTINGS_AT_THAW 2
#else
#define SETTINGS_AT_THAW 1
#endif

#ifdef MOVE_WHATEVER_THAWS
#define STAYS false
#else
#define STAYS lit_throughout
#endif

#ifdef UNMARK_A_FAILED_SET
#define MAY_UNMARK ((!flying[0] || unjudged) && !resting && !rival)
#elif defined(UNMARK_WHILE_IT_RESTS)
#define MAY_UNMARK (!flying[0] && !rival)
#else
#define MAY_UNMARK (!flying[0] && !resting && !rival)
#endif

#ifdef THAW_AT_ONCE
#define MAY_THAW true
#else
#define MAY_THAW (!entered[0] && !resting && !rival)
#endif

#ifdef THE_TOKEN_ALONE_IS_THE_ID
#define ELECTION_ID(c) 1
#else
#define ELECTION_ID(c) (c + 1)
#endif

#ifdef ANY_RECORD_WILL_DO
#define STOPPED_IN_ORDER true
#elif defined(TRUST_A_FORCED_LOG)
#define STOPPED_IN_ORDER (recorded_boot == logged_boot)
#else
#define STOPPED_IN_ORDER (recorded_boot == logged_boot && !forced)
#endif
#define WRITES_ARE_OVER (STOPPED_IN_ORDER || !entered[0] && !rival)

#ifdef RECORD_WITH_A_SET_UNANSWERED
#define MAY_RECORD true
#else
#define MAY_RECORD (!flying[contact] && !rival)
#endif

#ifdef JUDGE_A_SET_THAT_MAY_YET_LAND
#define MAY_JUDGE true
#else
#define MAY_JUDGE !flying[contact]
#endif

#ifdef A_FAILED_SET_HAS_DONE_NOTHING
#define READ_PEER was_peer
#define READ_OPEN was_open
#else
#define READ_PEER config_peer
#define READ_OPEN config_open
#endif

#ifdef REMAKE_WITHOUT_A_REST
#define DOUBT false
#else
#define DOUBT true
#endif

#ifdef A_NEW_CONTACT_ENDS_THE_REST
#define REST_IS_OVER true
#else
#define REST_IS_OVER !resting
#endif

inline adopt() {
  peer_shown = heard_peer == set_peer; awaited = false;
  light = (heard_status == DARK && set_open -> ASKED : heard_status);
#ifdef ADOPT_WHAT_IS_NOT_TUNED
  lit = set_open && !frozen
#else
  lit = set_open && peer_shown && light == TUNED && !frozen
#endif
}

/* A device whose configuration is locked refuses the claim too. With nobody to shut out, the agent does without. */
inline make_contact(claims) {
  d_step {
    !in_contact && (killed -> claims || !marked && !output_marked
                            : WRITES_ARE_OVER && REST_IS_OVER && (claims || STOPPED_IN_ORDER));
    frozen = killed && marked; output_frozen = killed && output_marked; marked = false; output_marked = false; killed = false;
    doubted = false; resting = resting && frozen;
#ifndef READ_BEFORE_CLAIMING
    if :: claims -> master = ELECTION_ID(contact) :: else fi;
#endif
    do :: nempty(notifications) -> notifications ? _, _ :: empty(notifications) -> break od;
#ifdef ADOPT_BY_THE_STATE_ALONE
    set_peer = shown_peer; set_open = shown_status != DARK;
#else
    set_peer = config_peer; set_open = config_open;
#endif
    heard_peer = shown_peer; heard_status = shown_status; logged_boot = 0; recorded_boot = 1; forced = false;
    in_contact = true; adopt();
    lit_throughout = frozen && set_open && peer_shown && light == TUNED;
    moves_unasked = leased_peer != 0 && !frozen && !lit
  }
}

inline thaw() {
  d_step {
    (frozen || output_frozen) && MAY_THAW;
    output_frozen = false;
    if
    :: frozen -> frozen = false; lit_throughout = lit_throughout && set_peer == config_peer;
                 set_peer = config_peer; set_open = config_open; adopt();
                 lit_throughout = lit_throughout && lit; settings_due = (leased_peer != 0 -> SETTINGS_AT_THAW : 0)
    :: else
    fi
  }
}

inline set_again() {
  d_step { settings_due > 0; settings_due--; moves_unasked = moves_unasked || !STAYS; lit_throughout = false }
}

inline end_lease() { d_step { leased_peer != 0; leased_peer = 0; settings_due = 0; moves_unasked = false } }

inline send_rival() {
  d_step {
    contact == 0 && in_contact && !rival && !flying[0] && !unjudged && set_peer != 1 && sets < SETS;
    sets++; rival = true;
#ifndef MARK_ONLY_INPUTS
    output_marked = true
#endif
  }
}

/* Whether the device lets it take the output, or refuses it, is not ours to say. */
inline land_rival() {
  d_step {
    rival; rival = false;
    if :: config_peer == 1 -> config_peer = 0; config_open = false; orders ! 0, false :: else fi
  }
}

#ifdef CHANGE_BEFORE_IT_HAS_SHOWN
#define MAY_CHANGE true
#else
#define MAY_CHANGE (peer_shown && light != ASKED)
#endif

#ifdef OPEN_BEFORE_THE_LIGHT_HAS_ENDED
#define MAY_OPEN true
#else
#define MAY_OPEN (light == DARK)
#endif

inline send(p, o, fails) {
  d_step {
    in_contact && !unjudged && !(fails && has_failed) && !flying[contact] && sets < SETS && (p != set_peer || o != set_open) &&
        (MAY_CHANGE || o && p == set_peer) && (!o || MAY_OPEN) && (p == 0 || !doubted && !resting) &&
        !frozen && !(p == 1 && output_frozen) && !(contact == 0 && rival) && (leased_peer == 0 || moves_unasked);
#ifndef MARK_AFTER_SENDING
    marked = contact == 0;
#endif
    if
    :: fails -> has_failed = true; unjudged = true; was_peer = set_peer; was_open = set_open; was_shown = peer_shown;
                was_light = light; was_doubted = doubted; was_resting = resting
    :: else
    fi;
    resting = resting || doubted; doubted = false;
    sets++; peer_shown = peer_shown && p == set_peer || p == 0 && resting; set_peer = p; set_open = o; awaited = o; lit = false;
    if :: o -> light = ASKED :: else fi;
    flying[contact] = true; flying_peer[contact] = p; flying_open[contact] = o
  }
}

#define send_set(p, o) send(p, o, false) :: send(p, o, true)

inline enter_set(c) {
  d_step {
    flying[c] && !entered[c];
    if :: ELECTION_ID(c) >= master -> master = ELECTION_ID(c); entered[c] = true :: else -> flying[c] = false fi
  }
}

inline land_set(c) {
  d_step {
    entered[c];
    flying[c] = false; entered[c] = false; config_peer = flying_peer[c]; config_open = flying_open[c];
    orders ! config_peer, config_open;
    flying_peer[c] = 0; flying_open[c] = false
  }
}

/* A failing Set does nothing, or only deletes the old cross-connect. */
inline drop_set(deletes) {
  d_step {
    unjudged && entered[contact] && (!deletes || config_peer != 0 && flying_peer[contact] != config_peer);
    flying[contact] = false; entered[contact] = false; flying_peer[contact] = 0; flying_open[contact] = false;
    if :: deletes -> config_peer = 0; config_open = false; orders ! 0, false :: else fi
  }
}

#define STATE_PEER (peer_first -> config_peer : peer)

inline give_up() {
  d_step {
    in_contact && !frozen && !unjudged && !flying[contact] && set_peer != 0 && (light == ASKED || light == TUNING);
    peer_shown = true; light = DARK; awaited = false; doubted = DOUBT
  }
}

inline end_rest() {
  d_step {
    resting && !unjudged && !flying[0] && !flying[1] && len(orders) == 0 && len(notifications) == 0 &&
        shown_peer == STATE_PEER && shown_status == status;
    resting = false
  }
}

inline observe() {
  peer_shown = peer_shown || heard_peer == set_peer;
  if
  :: heard_status == TUNED -> light = TUNED
  :: heard_status == TUNING -> light = (light == ASKED || light == TUNING -> TUNING : DARK)
  :: heard_status == DARK -> light = (light == ASKED -> ASKED : DARK)
  fi;
  lit_throughout = lit_throughout && light == TUNED;
  if :: in_contact && awaited && light == TUNED && heard_peer == set_peer -> lit = true :: else fi
}

inline take_notification() { d_step { nempty(notifications); notifications ? heard_peer, heard_status; observe() } }

inline forget_failure() {
  unjudged = false; was_peer = 0; was_open = false; was_shown = false; was_light = DARK; was_doubted = false; was_resting = false
}

inline judge_set() {
  d_step {
    unjudged && MAY_JUDGE;
    if
    :: READ_PEER == set_peer && READ_OPEN == set_open
    :: else ->
       set_peer = was_peer; set_open = was_open; peer_shown = was_shown; light = was_light; doubted = was_doubted;
       resting = was_resting; awaited = false; lit = false; observe();
       if
       :: READ_PEER != was_peer ->
          set_peer = 0; set_open = false; resting = resting || doubted; doubted = false;
          peer_shown = resting || was_shown && heard_peer == 0
       :: else
       fi
    fi;
    forget_failure()
  }
}

/* A log that is forced may have lost the admission of the boot that ends. */
inline end_contact(records, is_forced) {
  d_step {
    in_contact && contact < CONTACTS - 1 && (!records || MAY_RECORD);
    if :: records -> recorded_boot = 2 :: else fi;
    forced = is_forced; logged_boot = (is_forced -> 1 : 2);
    contact++; in_contact = false; lit = false; forget_failure()
  }
}

inline kill() {
  d_step {
    in_contact && contact == 0;
    leased_peer = (lit -> set_peer : 0);
    killed = true; contact++; in_contact = false; lit = false; forget_failure()
  }
}

active proctype port() {
  if :: peer_first = true :: skip fi;
  do
  :: make_contact(true) :: make_contact(false)
  :: end_contact(false, false) :: end_contact(true, false) :: end_contact(false, true)
  :: kill() :: thaw() :: set_again() :: end_lease() :: send_rival() :: land_rival()
  :: d_step { in_contact && contact == 0 && (marked || output_marked) && MAY_UNMARK; marked = false; output_marked = false }
#ifdef MARK_AFTER_SENDING
  :: d_step { in_contact && contact == 0 && flying[0]; marked = true }
#endif
  :: drop_set(false) :: drop_set(true) :: judge_set()
  :: send_set(0, false) :: send_set(1, false) :: send_set(1, true) :: send_set(2, false) :: send_set(2, true)
  :: enter_set(0) :: enter_set(1) :: land_set(0) :: land_set(1)
  :: d_step { nempty(orders); orders ? peer, open; status = (open -> TUNING : DARK) }
  :: d_step { status == TUNING; status = TUNED }
  :: d_step {
       nfull(notifications) && (shown_peer != STATE_PEER || shown_status != status);
       shown_peer = STATE_PEER; shown_status = status; notifications ! shown_peer, shown_status
     }
  :: take_notification() :: give_up() :: end_rest()
  :: assert(!lit || status == TUNED && peer == set_peer && config_peer == set_peer && config_open)
  :: assert(leased_peer == 0 || status == TUNED && peer == leased_peer && config_peer == leased_peer && config_open)
  od
}
