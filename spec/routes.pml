/*
 * One direction of the stream between a ToR host and a switch (src/runtime/net/stream.cpp), over any number of gateways.
 *
 * Checked: the receiver takes each boot's messages in order, and none twice; it skips only what the sender has given up;
 * the sender forgets only what was taken, or what it gave up; and from any state, one route that works delivers all that
 * the sender still keeps. handshake.pml shows that circuits are safe even without this. The stream is what lets a
 * session, and every emulated byte, outlive a gateway.
 *
 * A frame or an acknowledgement stays in its slot until a later one takes it, and may be delivered at any time, often, or
 * never. That covers any choice of routes, and sending by several at once.
 * Either end may restart once. A sender's boots number their messages from places that are far apart. A late frame of an
 * earlier boot can make the receiver lose its place, as its own restart does, and only then may it take a message again.
 *
 * Each macro tested with #ifdef removes one safeguard; see spec/check.
 */
#ifndef MESSAGES
#define MESSAGES 3  /* For each boot of the sender. */
#endif
#ifdef EVERY_BOOT_COUNTS_FROM_ONE
#define START(b) 1
#else
#define START(b) (1 + (b) * 8)
#endif
#define SAME_BOOT(a, b) ((a) / 8 == (b) / 8)

typedef Frame {
  byte number;  /* 0 in an empty slot. */
  byte oldest;  /* The first that the sender still kept. */
  bit boot      /* Only for the checks. */
};
Frame slot[2];
byte ack;  /* The number that the receiver expected, when it last said so. */

/* The sender keeps the messages from `first` up to `next`. */
bit boot;
byte first = START(0), next = START(0);

/* The receiver. It is 0 until a frame comes. */
byte expected;
bool may_restart = true;

/* For the checks: sets of the present boot's messages, and the last that the receiver took since it lost its place. */
byte taken, given_up, last_taken;
#define BIT(n) (1 << ((n) - START(boot)))

hidden byte i;

inline put(f, n) { f.number = n; f.oldest = first; f.boot = boot }

#ifdef NO_WORD_OF_WHAT_WAS_GIVEN_UP
#define SKIPS_TO(f) false
#else
#define SKIPS_TO(f) (f.oldest > expected)
#endif
#if defined(TAKE_COPIES)
#define IS_NEXT(f) (f.number <= expected)
#elif defined(TAKE_PAST_A_GAP)
#define IS_NEXT(f) (f.number >= expected)
#else
#define IS_NEXT(f) (f.number == expected)
#endif
#ifdef START_AT_THE_FIRST_TO_COME
#define PLACE_IN(f) f.number
#else
#define PLACE_IN(f) f.oldest
#endif

inline take(f) {
  if
  :: expected == 0 || !SAME_BOOT(f.number, expected) -> expected = PLACE_IN(f); last_taken = 0
  :: else -> if :: SKIPS_TO(f) -> expected = f.oldest :: else fi
  fi;
  if
  :: IS_NEXT(f) ->
    assert(f.number > last_taken);
    last_taken = f.number;
    expected = f.number + 1;
    if
    :: f.boot == boot ->
      assert(((BIT(f.number) - 1) & ~(taken | given_up)) == 0);
      taken = taken | BIT(f.number)
    :: else
    fi
  :: else
  fi
}

#ifdef ANY_ACKNOWLEDGEMENT
#define COVERS_KEPT (ack != 0 && ack != first)
#else
#define COVERS_KEPT (ack > first && ack <= next)
#endif

inline send(f) {
  d_step {
    next < START(boot) + MESSAGES;
    put(f, next);
    next++;
#ifdef FORGET_WHAT_WAS_SENT
    first = next
#endif
  }
}

inline resend(f, n) { d_step { n < next; put(f, n) } }

/* One route works: all that is kept goes by it, in order. */
inline heal() {
  d_step {
    for (i : first .. next - 1) { put(slot[0], i); take(slot[0]) };
    assert((taken | given_up) == BIT(next) - 1)
  }
}

active proctype stream() {
  do
  :: send(slot[0]) :: send(slot[1])
  :: resend(slot[0], first) :: resend(slot[1], first) :: resend(slot[0], first + 1) :: resend(slot[1], first + 1)
  :: d_step { slot[0].number != 0; take(slot[0]) }
  :: d_step { slot[1].number != 0; take(slot[1]) }
  :: ack = expected
  :: d_step { COVERS_KEPT; first = (ack > first && ack <= next -> ack : next) }
  :: d_step { first < next; given_up = given_up | BIT(first); first++ }
  :: d_step { boot == 0; boot = 1; first = START(1); next = first; taken = 0; given_up = 0 }
  :: d_step { may_restart; may_restart = false; expected = 0 }
  :: heal()
  od
}
