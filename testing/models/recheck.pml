/*
 * May a retry be given an earlier attempt's "insufficient"? It models holder.Rechecks.
 *
 * An asker, a steward and one holder talk over ordered channels. At any time the holder may credit
 * a top-up, a refund or a returned duplicate, which it acknowledges at once, as it does when it
 * has given its steward up. It may charge the same ID for fewer units, and it may release a hold,
 * which callers see only once the steward has heard. The retry must not be refused if any of those
 * could be seen before it was sent.
 *
 * Only the retry's own recheck covers it. EARLY_COUNTS also trusts one that left just before, as
 * an asker would that relied on a packet's least delay.
 *
 * holds:
 * fails: -DBY_TIME
 * fails: -DSTEWARD_ONLY
 * fails: -DNO_CEILING
 * fails: -DNO_FIRST_FROM_STEWARD
 * fails: -DNO_FIRST_FROM_HOLDER
 * fails: -DEARLY_COUNTS
 * fails: -DNEVER_REFUSED
 */

mtype = { RECHECK, RECHECKED, ASK, BARRIER, REPORT, PASSED, HEARD, REFUSE };

/* Which recheck: the one before the ask, one just before the retry, or the retry's own. */
#define FIRST 0
#define EARLY 1
#define OWN 2

/* The kind, the recheck or whether it covers the retry, a mark, and whether the hold is open. */
chan askerToHolder = [4] of { mtype, byte };
chan askerToSteward = [4] of { mtype, byte };
chan stewardToHolder = [2] of { mtype };
chan holderToSteward = [6] of { mtype, byte, bit };
chan holderToAsker = [3] of { mtype, byte, bit, byte };
chan stewardToAsker = [4] of { mtype, byte, bit, byte, bit };

bit credited, charged, holding = 1, releaseSeen;
bit retried, mustNotBeRefused;

#define MARK (credited + 2 * charged)
#ifdef EARLY_COUNTS
#define COVERS(which) (which != FIRST)
#else
#define COVERS(which) (which == OWN)
#endif

active proctype holder() {
  byte which;
end:
  do
  :: atomic { !credited -> credited = 1 }
  :: atomic { !charged -> charged = 1 }
  :: atomic { holding -> holding = 0; holderToSteward!REPORT, MARK, holding }
  :: atomic { len(holderToSteward) == 0 -> holderToSteward!REPORT, MARK, holding }
  :: atomic { stewardToHolder?HEARD -> releaseSeen = 1 }
  :: atomic { stewardToHolder?BARRIER -> holderToSteward!PASSED, MARK, holding }
  :: atomic { askerToHolder?BARRIER, _ -> holderToSteward!PASSED, MARK, holding }
  :: atomic {
       askerToHolder?RECHECK, which ->
       holderToAsker!RECHECKED, which, COVERS(which), MARK;
       which = 0
     }
  od
}

/* The index has compared the ID only with the charges from before the first barrier to pass. */
active proctype steward() {
  byte mark, which;
  bit counted = 1, open, asked, passed, matched, refused;
  mtype kind;
end:
  do
  :: atomic {
       holderToSteward?kind, mark, open ->
       if
       :: counted && !open -> counted = 0; stewardToHolder!HEARD
       :: else
       fi;
       if
       :: kind == PASSED && !passed -> passed = 1; matched = mark / 2
       :: else
       fi;
       kind = 0; open = 0
     }
  :: atomic { askerToSteward?ASK, _ -> asked = 1; stewardToHolder!BARRIER }
  :: atomic {
       askerToSteward?RECHECK, which ->
       stewardToAsker!RECHECKED, which, COVERS(which), mark, counted;
       which = 0
     }
  :: atomic {
       asked && passed && !matched && !refused && counted && mark % 2 == 0 ->
       refused = 1;
       stewardToAsker!REFUSE, 0, 0, 0, 0
     }
  od
}

inline note(unheeded) {
  if
  :: unheeded
  :: else ->
     changed = changed || (anyMark && mark != theMark);
     theMark = mark;
     anyMark = 1
  fi
}

#ifdef NO_FIRST_FROM_STEWARD
#define STEWARDS_UNHEEDED (which == FIRST)
#else
#define STEWARDS_UNHEEDED false
#endif
#if defined(STEWARD_ONLY)
#define HOLDERS_UNHEEDED true
#elif defined(NO_FIRST_FROM_HOLDER)
#define HOLDERS_UNHEEDED (which == FIRST)
#else
#define HOLDERS_UNHEEDED false
#endif

#if defined(BY_TIME)
#define STANDS true
#elif defined(NO_CEILING)
#define STANDS (!changed && holderCovers && stewardCovers)
#else
#define STANDS (!changed && holderCovers && stewardCovers && tooSmall)
#endif

active proctype asker() {
  byte which, mark, theMark;
  bit covers, counted, sentEarly, refused, anyMark, changed, holderCovers, stewardCovers, tooSmall;
  atomic {
    askerToHolder!RECHECK, FIRST; askerToSteward!RECHECK, FIRST;
    askerToSteward!ASK, 0; askerToHolder!BARRIER, 0
  }
end:
  do
  :: atomic {
       !sentEarly && !retried ->
       sentEarly = 1; askerToHolder!RECHECK, EARLY; askerToSteward!RECHECK, EARLY
     }
  :: atomic {
       !retried ->
       retried = 1;
       mustNotBeRefused = credited || charged || releaseSeen;
       askerToHolder!RECHECK, OWN; askerToSteward!RECHECK, OWN
     }
  :: atomic {
       holderToAsker?RECHECKED, which, covers, mark ->
       note(HOLDERS_UNHEEDED);
       holderCovers = holderCovers || covers;
       which = 0; covers = 0; mark = 0
     }
  :: atomic {
       stewardToAsker?RECHECKED, which, covers, mark, counted ->
       note(STEWARDS_UNHEEDED);
       stewardCovers = stewardCovers || covers;
       tooSmall = counted && mark % 2 == 0;
       which = 0; covers = 0; mark = 0; counted = 0
     }
  :: atomic { stewardToAsker?REFUSE, _, _, _, _ -> refused = 1 }
  :: atomic {
       retried && refused && STANDS ->
       assert(!mustNotBeRefused);
#ifdef NEVER_REFUSED
       assert(false);
#endif
       break
     }
  od
}
