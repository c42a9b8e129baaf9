/*
 * One account, its steward and two holders, over exactly-once streams (see Streams.java).
 * It follows Holdings, Redemptions, Claims and Steward, for callers' own IDs.
 *
 * Each holder takes one request, for either of two IDs and any units. Placement lends and recalls
 * whatever it likes. With CUT, a holder may lose the steward at any moment: it withdraws what it
 * asked, borrows from the other holder, and tries again by itself. One that has bound its ask
 * waits instead. It may bind when a call for help or a recall tells it of a race, or may not: in the
 * code that depends on the distances. No site is lost here, so a grant needs no copy (see RacesTest).
 *
 * Checked: nothing is overspent; and when all is quiet every request has an answer, no refusal was
 * wrong, each ID has cost its largest yes once, and the steward's books are right. A search for
 * cycles shows that it always does become quiet, so racers finish.
 *
 * The switches that begin with NO_ each remove one rule, and must make the check fail.
 *
 * holds: -DNP
 * holds: -DNP -DCUT
 * fails: -DNO_PLEDGE
 * fails: -DNO_CEILING
 * fails: -DNO_DUPLICATE_RETURN
 * fails: -DCUT -DNO_WITHDRAWAL
 * fails: -DCUT -DNO_GIFT_REPORT
 * fails: -DCUT -DNO_BINDING
 * fails: -DCUT -DNO_WAITING_RIVAL
 */
#ifdef CUT
#define TOTAL 2
#else
#define TOTAL 3
#endif
#define MOVES 2
#define MIN(a, b) ((a) < (b) -> (a) : (b))
#define MAX(a, b) ((a) > (b) -> (a) : (b))

mtype = { Report, Ask, Bound, Confirm, Withdraw, Return, Offer, Lend, Recall, Release, Grant, Replay,
          Refuse, Reused, Help, Borrow, Gift };
mtype:fate = { Unsent, Asked, Borrowing, Yes, Insufficient, IdReused, CutOff };
mtype:claim = { None, Waiting, Granted };

chan up[2] = [9] of { mtype, short, byte };
chan down[2] = [9] of { mtype, byte };
chan peer[2] = [3] of { mtype, byte };

/* Holders. Each sends at most one ID, so its bulk lane is a flag. */
byte held[2], owed[2], id[2], units[2];
short change[2];
bool bulk[2], withdrew[2], bound[2];
mtype:fate fate[2] = Unsent;

/* The steward. Askers with the same ID and units share a claim; others wait as its rivals. */
byte pool = TOTAL, ceiling = TOTAL, out[2], recalled[2], recorded[2], moves, first;
mtype:claim claim[2] = None;
bool sure[2];

/* What callers were told: the largest yes for each ID. */
byte yes[2];

#define GRANTED(k) MAX((claim[0] == Granted && id[0] == k -> units[0] : 0), \
                       (claim[1] == Granted && id[1] == k -> units[1] : 0))
#ifdef NO_BINDING
#define LOOSE(c) 0
#else
#define LOOSE(c) (claim[c] == Granted && !sure[c] -> units[c] : 0)
#endif
#ifdef NO_WAITING_RIVAL
#define SETTLED(c) true
#else
#define SETTLED(c) (recorded[id[c]] > 0 || sure[1 - c])
#endif
#define COST(k) MAX(recorded[k], GRANTED(k))

inline sayYes(h) {
  fate[h] = Yes;
  yes[id[h]] = MAX(yes[id[h]], units[h]);
  assert(yes[0] + yes[1] <= TOTAL)
}

inline report(h) {
  if :: change[h] != 0 -> up[h]!Report, change[h], 0; change[h] = 0 :: else fi
}

inline bind(h) {
#ifdef CUT
  if
  :: fate[h] == Asked && fate[1 - h] == Asked && !bound[h] -> bound[h] = true; up[h]!Bound, 0, 0
  :: skip
  fi
#else
  skip
#endif
}

inline spend(h) {
  held[h] = held[h] - units[h];
  change[h] = change[h] - units[h];
  bulk[h] = true;
  sayYes(h)
}

/* Books the change in an ID's cost since `before`, towards which a holder paid `paid`. */
inline book(k, paid) {
  assert(pool + paid + before >= COST(k));
  ceiling = ceiling + before - COST(k);
#ifdef NO_DUPLICATE_RETURN
  pool = pool + (paid > 0 -> 0 : before - COST(k))
#else
  pool = pool + paid + before - COST(k)
#endif
}

inline consider(c) {
  if
  :: claim[c] == Waiting ->
    if
    :: COST(id[c]) == units[c] ->
      if
      :: recorded[id[c]] == units[c] -> claim[c] = None; down[c]!Replay, 0
      :: else -> claim[c] = Granted; down[c]!Grant, 0
      fi
    :: COST(id[c]) > 0 && COST(id[c]) != units[c] && SETTLED(c) -> claim[c] = None; down[c]!Reused, 0
    :: COST(id[c]) == 0 && units[c] + gathering <= pool ->
      before = 0; claim[c] = Granted; book(id[c], 0); down[c]!Grant, 0
#ifdef NO_CEILING
    :: COST(id[c]) == 0 && units[c] > pool + out[0] + out[1] ->
#else
    :: COST(id[c]) == 0 && units[c] > ceiling + LOOSE(1 - c) ->
#endif
      claim[c] = None; down[c]!Refuse, 0
    :: else ->
      gathering = gathering + (units[c] <= pool + out[0] + out[1] -> units[c] : 0)
    fi
  :: else
  fi
}

inline recall(r) {
  if
  :: gathering > pool && MIN(gathering - pool, out[r]) > recalled[r] ->
    down[r]!Recall, MIN(gathering - pool, out[r]) - recalled[r];
    recalled[r] = MIN(gathering - pool, out[r])
  :: else
  fi
}

inline serve() {
  gathering = 0; consider(first); consider((1 - first));
  gathering = 0; consider(first); consider((1 - first));
  recall(0); recall(1);
  gathering = 0; before = 0
}

inline holder(h) {
  if
  :: fate[h] == Unsent ->
    if :: id[h] = 0 :: id[h] = h fi;
    select(n : 1 .. TOTAL); units[h] = n;
    if
    :: held[h] >= units[h] -> spend(h); if :: report(h) :: skip fi
    :: else ->
      fate[h] = Asked; report(h); up[h]!Ask, 0, 0;
      if :: peer[1 - h]!Help, units[h] :: skip fi
    fi
#ifdef CUT
  :: fate[h] == Asked && !bound[h] && !withdrew[1 - h] ->
    withdrew[h] = true; fate[h] = Borrowing;
#ifndef NO_WITHDRAWAL
    up[h]!Withdraw, 0, 0;
#endif
    peer[1 - h]!Borrow, units[h]
#endif
  :: down[h]?m, n ->
    if
    :: m == Lend -> held[h] = held[h] + n - MIN(n, owed[h]); owed[h] = owed[h] - MIN(n, owed[h])
    :: m == Release -> owed[h] = 0
    :: m == Recall -> bind(h); report(h); up[h]!Return, MIN(n, held[h]), n; held[h] = held[h] - MIN(n, held[h])
    :: m == Grant && fate[h] == Asked -> sayYes(h); up[h]!Confirm, 0, 0
    :: m == Replay && fate[h] == Asked -> sayYes(h)
    :: m == Refuse && fate[h] == Asked -> fate[h] = Insufficient
    :: m == Reused && fate[h] == Asked -> fate[h] = IdReused
    :: else
    fi
  :: peer[h]?m, n ->
    if
    :: m == Help ->
      bind(h); report(h); up[h]!Offer, MIN(n, held[h]), n - MIN(n, held[h]);
#ifndef NO_PLEDGE
      owed[h] = n - MIN(n, held[h]);
#endif
      held[h] = held[h] - MIN(n, held[h])
    :: m == Borrow ->
      n = MIN(n, held[h]); held[h] = held[h] - n; change[h] = change[h] - n; peer[1 - h]!Gift, n
    :: m == Gift ->
      held[h] = held[h] + n; change[h] = change[h] + n;
#ifndef NO_GIFT_REPORT
      report(h);
#endif
      if :: held[h] >= units[h] -> spend(h) :: else -> fate[h] = CutOff fi
    fi
  fi;
  m = 0; n = 0
}

inline steward(h) {
  if
  :: bulk[h] ->
    bulk[h] = false; before = COST(id[h]);
    recorded[id[h]] = MAX(recorded[id[h]], units[h]); book(id[h], units[h])
  :: up[h]?m, s, n ->
    if
    :: m == Report -> assert(out[h] + s >= 0); out[h] = out[h] + s
    :: m == Ask ->
      claim[h] = Waiting;
      if :: first = h :: claim[1 - h] == Waiting -> first = (1 - h) fi
    :: m == Bound -> sure[h] = true
    :: m == Confirm -> recorded[id[h]] = MAX(recorded[id[h]], units[h]); claim[h] = None
    :: m == Withdraw -> before = COST(id[h]); claim[h] = None; book(id[h], 0)
    :: m == Return || m == Offer ->
      assert(out[h] >= s); out[h] = out[h] - s; pool = pool + s;
      if
      :: m == Return -> recalled[h] = recalled[h] - MIN(n, recalled[h])
      :: m == Offer && n > 0 -> n = MIN(n, out[h]); out[h] = out[h] - n; pool = pool + n; down[h]!Release, 0
      :: else
      fi
    fi
  :: moves < MOVES && pool > 0 && claim[0] != Waiting && claim[1] != Waiting ->
    moves++;
    select(n : 1 .. pool); pool = pool - n; out[h] = out[h] + n; down[h]!Lend, n
  :: moves < MOVES && out[h] > 0 -> moves++; down[h]!Recall, 1
  fi;
  m = 0; n = 0; s = 0;
  d_step { serve() }
}

inline judge(h) {
  assert(fate[h] != Asked && fate[h] != Borrowing);
  assert(out[h] + change[h] == held[h]);
  assert(fate[h] != Insufficient || units[h] > TOTAL - yes[1 - id[h]] && yes[id[h]] != units[h]);
  assert(fate[h] != IdReused || fate[1 - h] == Yes)
}

active proctype sites() {
  mtype m; byte n, before, gathering; short s;
  do
  :: atomic { holder(0) }
  :: atomic { holder(1) }
  :: atomic { steward(0) }
  :: atomic { steward(1) }
  :: timeout -> break
  od;
  assert(pool + held[0] + held[1] + yes[0] + yes[1] == TOTAL);
  assert(ceiling == TOTAL - yes[0] - yes[1]);
  judge(0);
  judge(1)
}
