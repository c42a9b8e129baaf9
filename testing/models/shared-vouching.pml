/*
 * How sequencers, which have no ledger, get the facts that dev.escrow.raft.recovery.Vouching needs,
 * so that no site vouches for old images of a site that has since changed its members.
 * The rules are numbered as in journal/shared-log.md. It must fail with any of them removed.
 *
 * holds: -DSAFETY -DNOREDUCE
 * fails: -DSAFETY -DNOREDUCE -DASK_BY_OWN_LEDGER
 * fails: -DSAFETY -DNOREDUCE -DFACTS_OUT_OF_ORDER
 * fails: -DSAFETY -DNOREDUCE -DTELL_BY_PART_0
 * fails: -DSAFETY -DNOREDUCE -DFENCED_BY_PART_0
 * fails: -DSAFETY -DNOREDUCE -DMINORITY_BY_PART_0
 * fails: -DSAFETY -DNOREDUCE -DWITHOUT_AGREEMENT
 * fails: -DSAFETY -DNOREDUCE -DDATED_ON_ARRIVAL
 * fails: -DSAFETY -DNOREDUCE -DECHO_WITHOUT_BACKING
 * fails: -DSAFETY -DNOREDUCE -DBRIEFING_DATED_ON_ARRIVAL
 *
 * FIND_START asks whether a site that has lost power can get a word when part 0's teams are
 * destroyed, and "fails" when it does. Taking all from part 0 is safe, but never starts.
 *
 * fails: -DSAFETY -DNOREDUCE -DFIND_START
 * holds: -DSAFETY -DNOREDUCE -DFIND_START -DONLY_PART_0
 * holds: -DSAFETY -DNOREDUCE -DONLY_PART_0
 *
 * The home site is imaged, logs a goal, and changes its members. Its images then ask the far site.
 * Each of two parts at home admits the far site, fences it and sees that agreed in its own time, and
 * logs its facts later. The far site never hears of a fence or of the goal. Nobody is made to take a step, so any
 * team may be destroyed at any time. Timers count down; the margins for drift are left out.
 */
#define LEASE 1
#define ABSENCE 3
/* A deposed primary, which has not applied the fence, echoes for as long as it is backed. */
#define BACKING 2

/* What a part at home makes of the far site. */
#define UNKNOWN 0
#define MEMBER 1
#define FENCED 2
#define AGREED 3

byte ledger[2], logged[2], deposed[2];
bit byMinority[2];

mtype = { before, imaged, aiming, changed };
mtype home = before;
bit imageAsksFar;
byte outwaited;

/* At the far site: how long each primary's echoes last, from a majority and from home. */
byte most[2], reach[2];
/* The same in a briefing, which is on its way from one primary of the second part to the next. */
byte briefedMost, briefedReach;
/* How long the far sequencer may give its word on a reply, which may still be on its way. */
byte reply;

#define DOWN(timer) timer = (timer > 0 -> timer - 1 : 0)
#define MIN(a, b) (a < b -> a : b)
#define MAX(a, b) (a > b -> a : b)

#ifdef ONLY_PART_0
#define TELL_BY_PART_0
#define FENCED_BY_PART_0
#define MINORITY_BY_PART_0
#define MAY_REPLY (_pid == 0)
#define KNOWS(facts) (facts[0] >= MEMBER)
#else
#define MAY_REPLY true
#define KNOWS(facts) (facts[0] >= MEMBER || facts[1] >= MEMBER)
#endif
#ifdef FENCED_BY_PART_0
#define ALL_REACH(facts, level) (facts[0] >= level)
#else
#define ALL_REACH(facts, level) (facts[0] >= level && facts[1] >= level)
#endif
#ifdef WITHOUT_AGREEMENT
#define OUTWAITING ALL_REACH(logged, FENCED)
#else
#define OUTWAITING ALL_REACH(logged, AGREED)
#endif
#ifdef MINORITY_BY_PART_0
#define BY_MINORITY byMinority[0]
#else
#define BY_MINORITY (byMinority[0] || byMinority[1])
#endif
#ifdef TELL_BY_PART_0
#define MUST_TELL (logged[0] >= MEMBER)
#else
#define MUST_TELL KNOWS(logged)
#endif
#ifdef ASK_BY_OWN_LEDGER
#define ASKS_FAR (ledger[1] == MEMBER)
#else
#define ASKS_FAR (KNOWS(logged) && !ALL_REACH(logged, FENCED))
#endif
#ifdef FIND_START
#define ALIVE (_pid != 0 || home == before)
#define MAY_ECHO(p) (p != 0)
#else
#define ALIVE true
#define MAY_ECHO(p) true
#endif
#ifdef ECHO_WITHOUT_BACKING
#define STILL_ECHOES(p) true
#else
#define STILL_ECHOES(p) (deposed[p] > 0)
#endif

/* Whoever may echo does. Sites that a minority has fenced renew each other's leases for ever. */
inline pass(p) {
  DOWN(most[p]); DOWN(reach[p]); DOWN(deposed[p]);
  if
  :: MAY_ECHO(p) && (ledger[p] < AGREED || byMinority[p] || STILL_ECHOES(p)) -> most[p] = LEASE
  :: else
  fi;
  if
  :: MAY_ECHO(p) && (ledger[p] == MEMBER || (ledger[p] >= FENCED && STILL_ECHOES(p))) ->
     reach[p] = ABSENCE
  :: else
  fi
}

active [2] proctype Part() {
end:
  do
  :: d_step { ALIVE && ledger[_pid] == UNKNOWN -> ledger[_pid] = MEMBER }
  :: d_step { ALIVE && ledger[_pid] == MEMBER -> ledger[_pid] = FENCED; deposed[_pid] = BACKING }
  :: d_step { ALIVE && ledger[_pid] == FENCED -> ledger[_pid] = AGREED; deposed[_pid] = BACKING }
  :: d_step { ALIVE && ledger[_pid] == MEMBER ->
       ledger[_pid] = AGREED; byMinority[_pid] = true; deposed[_pid] = BACKING }
  :: d_step { ALIVE && logged[_pid] < ledger[_pid] -> logged[_pid]++ }
#ifdef FACTS_OUT_OF_ORDER
  :: d_step { logged[_pid] > 0 -> logged[_pid]-- }
#endif
  :: d_step { _pid == 1 -> briefedMost = most[1]; briefedReach = reach[1]; most[1] = 0; reach[1] = 0 }
  :: d_step { _pid == 1 ->
       most[1] = MAX(most[1], briefedMost); reach[1] = MAX(reach[1], briefedReach);
       briefedMost = 0; briefedReach = 0 }
  :: d_step { ALIVE && MAY_REPLY -> reply = MIN(most[_pid], reach[_pid]) }
  od
}

active proctype Sites() {
end:
  do
  :: d_step { home == before -> home = imaged; imageAsksFar = ASKS_FAR }
  :: d_step { home == imaged -> home = aiming }
  :: d_step { home == aiming &&
              (!MUST_TELL || outwaited >= BACKING + (BY_MINORITY -> ABSENCE : LEASE)) ->
       home = changed }

  /* The far site gives its word, and the images take it. */
  :: d_step { imageAsksFar && reply > 0 ->
#ifdef FIND_START
       assert(false);
#endif
       assert(home != changed) }

  :: d_step {
       pass(0); pass(1);
#ifndef BRIEFING_DATED_ON_ARRIVAL
       DOWN(briefedMost); DOWN(briefedReach);
#endif
#ifndef DATED_ON_ARRIVAL
       DOWN(reply);
#endif
       outwaited = (OUTWAITING && outwaited < BACKING + ABSENCE -> outwaited + 1 : outwaited) }
  od
}
