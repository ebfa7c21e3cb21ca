# An entry holds only against the state that it was checked against

## The problem

The leader checked a request when it proposed it, and apply trusted the result. One slip in keeping requests apart gave a schedule that was `done` without its first
963 steps, and a leader that never answered again (bugs [1](bugs/001-pin-during-upload.md) and [2](bugs/002-leader-wedged-by-upload.md)). Nothing in the log could have shown the slip.

## Options

| Option | Verdict |
|---|---|
| Only mend the leader's rule of one at a time | Needed, and it removes both bugs. But the next slip would again corrupt the state in silence |
| Run the checks again at apply | A drain's check reads the fabric file's static wiring, and takes up to 21 ms. Replicas with different files would diverge |
| **Each entry names a revision** | Chosen, with the first. Apply compares two numbers, and reads nothing but the log |

The revision counts the entries of requests, and the parts of schedules, that took effect. Stages and steps do not raise it: they come thousands a second, and no request would get in.
That is safe, as they only ever *end* a running schedule, which lets more requests pass and never fewer. A change of members names none, since Raft has begun it before its entry follows.

The revision also tells the leader the outcome. Once it has moved on, the request is either remembered, or can never take effect.

## Earlier logs

Entries of 0.5.0 name no revision, always take effect, and keep their old meaning. They must not raise it either. One replica may replay them while another starts from a 0.5.0 snapshot, which
has no count, and the two would then disagree about every later entry. The same trap awaits any new fact that is derived from old entries.

Version 2's structs are frozen in `earlier_payloads.h`. One template copies them into today's by position, so a new field needs no migration code, only a default that says what old data meant.

## Parts and pins

Parts are checked one by one, and a pin may come between them. Checking 8 million held changes again would stall the leader, and dropping them at each pin let a busy job keep a schedule out for good.
So each replica notes, for every port, the only peer that the parts give it, or that there are several. A pin is then held against all of them in two look-ups. The table is rebuilt from a snapshot, not stored.
