/* Two writers send to one reader, each through a ring of its own. A process sleeps when it has nothing to do, and is
   woken only through its doorbell. The second writer may stop for good at any step. The first one's bytes must all
   arrive, in order, so no wake-up that matters is lost.

   Safeguards that can be removed:
     NO_SECOND_LOOK      a process does not look for work again after it has said that it will sleep
     CLEAR_BEFORE_RING   a peer marks the sleeper as awake before it rings
     UNNUMBERED_SLEEPS   a peer that has rung marks it as awake, whichever sleep it is in by then
     NO_WORD_OF_ROOM     the reader does not wake a writer that waits for room
     REWIND_ANY_TIME     a writer starts again at the front of a ring that is not empty */
#define CAPACITY 2
#define BYTES 3
#define READER 2

byte written[2], taken[2], origin[2];
bool wants_room[2];
byte cell[2 * CAPACITY];
byte sleep[3]; /* The number of each process's present sleep, or 0. */
bool bell[3];

#define at(r, count) cell[r * CAPACITY + (count + 2 * BYTES - origin[r]) % CAPACITY]
#define has_bytes(r) (written[r] != taken[r])
#define may_stop if :: _pid == 1 -> goto stop :: true fi

inline ring(whom) {
  seen = sleep[whom];
  if
  :: seen != 0 ->
#ifdef CLEAR_BEFORE_RING
    sleep[whom] = 0;
    may_stop;
    bell[whom] = true
#else
    may_stop;
    bell[whom] = true;
#ifdef UNNUMBERED_SLEEPS
    sleep[whom] = 0
#else
    sleep[whom] = (sleep[whom] == seen -> 0 : sleep[whom])
#endif
#endif
  :: else
  fi;
  seen = 0
}

inline sleep_unless(work) {
  d_step { sleeps++; sleep[_pid] = sleeps }
  if
#ifndef NO_SECOND_LOOK
  :: work
#endif
  :: else -> atomic { bell[_pid] -> bell[_pid] = false }
  fi;
  sleep[_pid] = 0
}

active [2] proctype writer() {
  byte seen, sleeps, held;
  do
  :: written[_pid] == (_pid == 0 -> BYTES : 1) -> break
  :: else ->
    held = written[_pid] - taken[_pid];
    wants_room[_pid] = (held == CAPACITY);
    if
    :: held == CAPACITY -> sleep_unless(written[_pid] - taken[_pid] < CAPACITY)
    :: else ->
#ifdef REWIND_ANY_TIME
      held = 0;
#endif
      origin[_pid] = (held == 0 -> written[_pid] : origin[_pid]);
      at(_pid, written[_pid]) = written[_pid] + 1;
      written[_pid]++;
      ring(READER)
    fi
  od;
stop:
  skip
}

active proctype reader() {
  byte seen, sleeps, r;
  do
  :: taken[0] == BYTES -> break
  :: has_bytes(0) || has_bytes(1) ->
    if :: has_bytes(0) -> r = 0 :: has_bytes(1) -> r = 1 fi;
    assert(at(r, taken[r]) == taken[r] + 1);
    taken[r]++;
#ifndef NO_WORD_OF_ROOM
    if :: wants_room[r] -> ring(r) :: else fi
#endif
  :: else -> sleep_unless(has_bytes(0) || has_bytes(1))
  od;
stop:
  skip
}

active proctype watch() { timeout -> assert(taken[0] == BYTES) }
