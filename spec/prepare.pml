/*
 * Turning mirrors while their stage commits, in one demand-aware switch (src/agents/switch/mover.cpp, prepared.cpp).
 *
 * Checked at every step: only a committed circuit is unblocked or confirmed; what a ToR sends on is lit; no
 * committed circuit goes dark; only a commit or a prepare takes a circuit from a ToR; no prepare or rest
 * outlasts its token or its timeout.
 * Checked whenever the messages stop: every committed circuit is lit, whatever is still prepared; and once the
 * prepares have timed out, the mirrors hold nothing else and every ToR has its circuit back.
 *
 * Any commit, and any prepare with any token, may come at any time. That
 * covers loss, repeats, reordering and stages that never commit. Ports step in any order. Leases and sessions
 * are in handshake.pml, whose switch may recall, confirm again or move any port at any time.
 *
 * With RESTS, the leader may also rest committed circuits (rests.cpp). Their ToRs keep the grants, and are told to send
 * nothing. Each message names all that are to rest, and has a number.
 * A message that comes late must not rest again what a later one has given back. Nor is a number that has lapsed ever in
 * force again, since the leader takes a status that names one as proof that its circuits have rested without a break.
 *
 * With DUPLEX, port s is the ToR of receive port s + 1. Commits and prepares name whole links, a circuit counts as lit
 * only while its reverse is, and one direction may lose its light by a fault. With N=4 a move displaces two links.
 *
 * Each macro tested with #ifdef removes one safeguard; see spec/check.
 */
#ifndef N
#define N 2  /* Transmit ports count from 0 and receive ports from 1. Receive port 0 is none. */
#endif
#ifndef TOKENS
#define TOKENS 2
#endif

mtype = { none, held, recalled };
byte token = 1;
byte target[N], prepared[N], mirror[N], sends_to[N];
bool evicted[N];  /* The leader expects to evict the committed circuit. */
bool blocked[N], turning[N];
mtype grant[N] = none;
byte prepared_under[N], evicted_under[N];  /* For the checks alone: the token, */
bool overdue[N];                          /* and whether the prepare's time is up. */
byte rests[N];  /* The receive port of the circuit that is to rest. */
bool told_to_rest[N];  /* Under its present grant. */
byte rest_number;
bool rest_lapsed;  /* That number has. */
byte rested_under, newest_rest;  /* For the checks alone, as above. */
bool rests_overdue;
#define RESTS_NOW(s) (rests[s] != 0 && rests[s] == target[s])

hidden byte i, j, round, rival, wanted, far, other;

#if N == 2
#define SOURCE(of, d) (d == 0 -> N : (of[0] == d -> 0 : (of[1] == d -> 1 : N)))
#elif N == 3
#define SOURCE(of, d) (d == 0 -> N : (of[0] == d -> 0 : (of[1] == d -> 1 : (of[2] == d -> 2 : N))))
#else
#define SOURCE(of, d) (d == 0 -> N : (of[0] == d -> 0 : (of[1] == d -> 1 : (of[2] == d -> 2 : (of[3] == d -> 3 : N)))))
#endif
#define TAKEN(of, d) (SOURCE(of, d) != N)

#define SHINES(s) (mirror[s] != 0 && !blocked[s] && !turning[s])
#ifdef DUPLEX
#define PAIRED(s) (mirror[s] != 0 && mirror[mirror[s] - 1] == s + 1)
#define FAR_END(s) (PAIRED(s) -> mirror[s] - 1 : s)  /* The other sender that depends on the mirror, or else s. */
#define CARRIES(s) (PAIRED(s) && SHINES(s) && SHINES(mirror[s] - 1))
#else
#define FAR_END(s) s
#define CARRIES(s) SHINES(s)
#endif

/* ---- Messages ---- */

inline forget(s) { prepared[s] = 0; prepared_under[s] = 0; overdue[s] = false }
inline spare(s) { evicted[s] = false; evicted_under[s] = 0 }

inline forget_those_in_the_way(s, d) {
  for (i : 0 .. N - 1) { if :: i == s || prepared[i] == d -> forget(i) :: else fi }
}

inline commit(s, d) {
  if
  :: d != 0 && target[s] != d ->
    for (i : 0 .. N - 1) { if :: target[i] == d -> target[i] = 0; spare(i) :: else fi };
    forget_those_in_the_way(s, d)
  :: else
  fi;
  if :: target[s] != d -> spare(s) :: else fi;
  target[s] = d
}

inline end_rests() { for (i : 0 .. N - 1) { rests[i] = 0 }; rested_under = 0; rests_overdue = false }

inline new_leader() {
  token++;
  rest_number = 0; newest_rest = 0; rest_lapsed = false;
#ifndef REST_SURVIVES_ITS_LEADER
  end_rests();
#endif
#ifndef PREPARE_SURVIVES_ITS_LEADER
  for (i : 0 .. N - 1) { forget(i); spare(i) }
#endif
}

#ifdef ANY_TOKEN_PREPARES
#define FENCED(t) false
#else
#define FENCED(t) (t != token)
#endif

inline prepare(s, d, t) {
  if
  :: d != 0 && !FENCED(t) && target[s] != d ->
    forget_those_in_the_way(s, d);
    prepared[s] = d; prepared_under[s] = t;
    for (i : 0 .. N - 1) {
      if
      :: target[i] != 0 && (i == s || target[i] == d) -> evicted[i] = true; evicted_under[i] = t
      :: else
      fi
    }
  :: else
  fi
}

#ifdef ANY_TOKEN_RESTS
#define MAY_REST(t, n) (n >= rest_number)
#elif defined(A_LATE_REST_COUNTS)
#define MAY_REST(t, n) (t == token)
#else
#define MAY_REST(t, n) (t == token && n >= rest_number)
#endif

#ifdef A_LAPSED_REST_RETURNS
#define HAS_LAPSED(n) false
#else
#define HAS_LAPSED(n) (rest_lapsed && n == rest_number)
#endif

/* Ports rest independently, so a message here names one circuit, or none. */
inline rest(s, d, t, n) {
  if
  :: MAY_REST(t, n) && !HAS_LAPSED(n) ->
    assert(n >= newest_rest);
    rest_lapsed = rest_lapsed && n == rest_number;
    end_rests();
    rests[s] = d; rested_under = (d != 0 -> t : 0); rest_number = n; newest_rest = n
  :: else
  fi
}

inline rests_lapse() {
#ifdef RESTS_NEVER_LAPSE
  rests_overdue = true
#else
  rest_lapsed = rest_lapsed || rested_under != 0;
  end_rests()
#endif
}

#ifdef DUPLEX
inline unlink(s) { if :: target[s] != 0 -> other = target[s] - 1; commit(other, 0); commit(s, 0) :: else fi }

inline commit_stage(s, d) {
  if
  :: d == 0 -> unlink(s)
  :: d != 0 && d != s + 1 -> commit(s, d); commit(d - 1, s + 1)  /* These displace both directions of both old links. */
  :: else
  fi
}

inline prepare_stage(s, d, t) { if :: d != 0 && d != s + 1 -> prepare(s, d, t); prepare(d - 1, s + 1, t) :: else fi }

/* The timers of a link's directions are set together. */
#define WITH_ITS_REVERSE(of, action, s) other = (of[s] != 0 -> of[s] - 1 : s); action(other); action(s)
#else
#define commit_stage commit
#define prepare_stage prepare
#define WITH_ITS_REVERSE(of, action, s) action(s)
#endif

inline time_out(s) {
#ifdef NO_TIMEOUT
  overdue[s] = prepared[s] != 0
#else
  forget(s)
#endif
}

/* ---- Ports ---- */

inline recall(s) {
  if
  :: grant[s] == held -> assert(target[s] != sends_to[s] || evicted[s] || !CARRIES(s)); grant[s] = recalled
  :: else
  fi
}

#ifdef FORGET_THE_FAR_END
#define FREE(s) (grant[s] == none)
#else
#define FREE(s) (grant[s] == none && grant[FAR_END(s)] == none)
#endif

/* Asks for every grant that depends on the mirror. */
inline vacate(s) { recall(s); far = FAR_END(s); recall(far) }

inline darken(s) { assert(sends_to[s] == 0 && (mirror[s] == 0 || mirror[s] != target[s])) }
inline disconnect(s) { darken(s); mirror[s] = 0; blocked[s] = false; turning[s] = false }

/* Turns the mirror, once the ToR that holds the receive port has let go. */
inline turn(s, d) {
  rival = SOURCE(mirror, d);
  if :: rival != N -> vacate(rival) :: else fi;
  if
  :: FREE(s) && (rival == N || FREE(rival)) ->
    if :: rival != N -> disconnect(rival) :: else fi;
    darken(s); mirror[s] = d; turning[s] = true; blocked[s] = true
  :: else
  fi
}

inline confirm(s) { assert(mirror[s] == target[s]); grant[s] = held; sends_to[s] = mirror[s] }

#ifdef TURN_A_TAKEN_PORT
#define MAY_TURN(s) true
#else
#define MAY_TURN(s) (!TAKEN(target, prepared[s]))
#endif

inline step_free_port(s) {
  vacate(s);
  wanted = (MAY_TURN(s) -> prepared[s] : 0);
  if
  :: FREE(s) && mirror[s] != wanted ->
#ifdef MIRROR_STAYS_TURNED
    if :: !blocked[s] -> disconnect(s) :: else fi;
#else
    disconnect(s);
#endif
    if :: wanted != 0 -> turn(s, wanted) :: else fi
  :: FREE(s) && mirror[s] == wanted && wanted != 0 ->
#if defined(CONFIRM_A_PREPARE)
    if :: !turning[s] -> blocked[s] = false; confirm(s) :: else fi
#elif defined(PREPARE_IS_NOT_BLOCKED)
    blocked[s] = false
#else
    blocked[s] = true
#endif
  :: else
  fi
}

#ifdef NO_SECOND_CONFIRMATION
bool was_released[N];
#define MAY_CONFIRM(s) (!was_released[s])
#else
#define MAY_CONFIRM(s) true
#endif

#ifdef CONFIRM_ONE_DIRECTION
#define MAY_BEGIN(s) SHINES(s)
#else
#define MAY_BEGIN(s) CARRIES(s)
#endif
#ifdef A_FAULT_ENDS_ONE_DIRECTION
#define MAY_GO_ON(s) SHINES(s)
#else
#define MAY_GO_ON(s) CARRIES(s)
#endif

inline step_committed_port(s) {
  if
  :: mirror[s] != target[s] ->
    if :: blocked[s] -> disconnect(s) :: else fi;
    vacate(s);
    turn(s, target[s])
  :: else ->
    blocked[s] = false;
    if
    :: evicted[s] ->
      recall(s);
#ifdef MOVE_ON_THE_RELEASE_ALONE
      if :: grant[s] == none -> disconnect(s) :: else fi
#endif
    :: !evicted[s] && MAY_BEGIN(s) && grant[s] == none && MAY_CONFIRM(s) -> confirm(s)
    :: else
    fi
  fi
}

inline withdraw_if_dark(s) { if :: !MAY_GO_ON(s) -> recall(s) :: else fi }

inline step(s) {
  withdraw_if_dark(s);
  if :: target[s] == 0 -> step_free_port(s) :: else -> step_committed_port(s) fi;
#ifdef NO_WORD_OF_THE_END
  told_to_rest[s] = told_to_rest[s] || grant[s] == held && RESTS_NOW(s)
#else
  told_to_rest[s] = (grant[s] == held -> RESTS_NOW(s) : told_to_rest[s])
#endif
}

inline release(s) {
  if
  :: grant[s] == recalled ->
#ifdef NO_SECOND_CONFIRMATION
    was_released[s] = sends_to[s] == target[s];
#endif
    grant[s] = none; sends_to[s] = 0; told_to_rest[s] = false
  :: else
  fi
}

/* What is sent between a fault and the releases is lost whatever the agent does, so they are one step here. */
inline lose_light(s) {
  turning[s] = mirror[s] != 0;
  for (j : 0 .. N - 1) { withdraw_if_dark(j); release(j) }
}

/* ---- Checks ---- */

inline check_every_port() {
  for (j : 0 .. N - 1) {
    assert(sends_to[j] == 0 || sends_to[j] == mirror[j] && CARRIES(j));
    assert(prepared[j] == 0 || prepared_under[j] == token && !overdue[j]);
    assert(!evicted[j] || evicted_under[j] == token);
    assert(rests[j] == 0 || rested_under == token && !rests_overdue && !rest_lapsed)
  }
}

inline come_to_rest() {
  for (round : 1 .. 5) { for (j : 0 .. N - 1) { step(j); release(j); turning[j] = false } };
  for (j : 0 .. N - 1) {
    assert(told_to_rest[j] == (grant[j] == held && RESTS_NOW(j)));
    if
    :: target[j] != 0 -> assert(mirror[j] == target[j] && !blocked[j] && (sends_to[j] != 0 || evicted[j]))
    :: else -> assert(sends_to[j] == 0 && (mirror[j] == 0 || mirror[j] == prepared[j] && blocked[j]))
    fi
  }
}

active proctype agent() {
  byte port, receiver;
  do
  :: atomic {
      select (port : 0 .. N - 1);
      select (receiver : 0 .. N);
      if
      :: d_step { commit_stage(port, receiver); skip }
      :: d_step { prepare_stage(port, receiver, 1); skip }
      :: d_step { prepare_stage(port, receiver, TOKENS); skip }
#ifdef RESTS
      :: d_step { rest(port, receiver, 1, 0); skip }
      :: d_step { rest(port, receiver, 1, 1); skip }
      :: d_step { rest(port, receiver, TOKENS, 0); skip }
      :: d_step { receiver == 0 && port == 0; rests_lapse(); skip }
#endif
      :: d_step { receiver == 0 && token < TOKENS; new_leader(); skip }
      :: d_step { receiver == 0; WITH_ITS_REVERSE(prepared, time_out, port) }
      :: d_step { receiver == 0; WITH_ITS_REVERSE(target, spare, port) }
      :: d_step { receiver == 0; lose_light(port); skip }
      :: d_step { receiver == 0; step(port); skip }
      :: d_step { receiver == 0; release(port); skip }
      :: d_step { receiver == 0; turning[port] = false }
      :: d_step { receiver == 0 && port == 0; come_to_rest(); skip }
      fi;
      d_step { check_every_port(); port = 0; receiver = 0 }
    }
  od
}
