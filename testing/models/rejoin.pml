/*
 * Raft with nodes that come back with old or empty disks, and the rule that makes that safe
 * (dev.escrow.raft.recovery.Recovery). It must fail with any part removed.
 *
 * holds: -DSAFETY -DNOREDUCE
 * fails: -DSAFETY -DNOREDUCE -DWITHOUT_RULE
 * fails: -DSAFETY -DNOREDUCE -DWITHOUT_WITHHELD_ACKS
 * fails: -DSAFETY -DNOREDUCE -DWITHOUT_TERM_FLOOR
 * fails: -DSAFETY -DNOREDUCE -DWITHOUT_LOG_FLOOR
 * fails: -DSAFETY -DNOREDUCE -DSPARE=1
 * fails: -DSAFETY -DNOREDUCE -DWITHOUT_LOST_LIMIT
 * holds: -DSAFETY -DNOREDUCE -DNODES=4 -DTERMS=1
 * fails: -DSAFETY -DNOREDUCE -DNODES=4 -DTERMS=1 -DWITHOUT_NEW_TERM
 * holds: -DSAFETY -DNOREDUCE -DNODES=4 -DELECTIONS_ONLY
 * fails: -DSAFETY -DNOREDUCE -DNODES=4 -DELECTIONS_ONLY -DWITHOUT_RECOUNT
 *
 * TRUST_MEMORY is a rule that was not adopted: a node is proven at once if its disk has all that its
 * machine's memory says it has promised. It fails if a snapshot of a whole machine is restored, which
 * the real rule survives. Neither survives a snapshot whose process goes on running.
 * See journal/bug-two-intact-nodes-of-three-wait.md.
 *
 * holds: -DSAFETY -DNOREDUCE -DTRUST_MEMORY -DTERMS=1
 * fails: -DSAFETY -DNOREDUCE -DTRUST_MEMORY -DSNAPSHOTS -DTERMS=1
 * holds: -DSAFETY -DNOREDUCE -DSNAPSHOTS -DTERMS=1
 * fails: -DSAFETY -DNOREDUCE -DSNAPSHOTS -DRESUMED_PROCESS -DTERMS=1
 *
 * A log is a set of bits: term t may add bit 2t-2 (its opening entry) and bit 2t-1 (a Rejoin).
 * Logs with the same last entry are equal, so the more up to date of two is the larger number.
 * A message is one step, but whoever gathers votes, acknowledgements or answers keeps them while
 * the sender restarts and forgets. A node that is down is one that takes no steps.
 * A restart ends the earlier run. twins.pml shows why one that goes on is as good as ended.
 *
 * A roll call may do without nodes that are declared lost, and without one more if the site is
 * even. Those nodes keep running here, because they may only be paused or cut off.
 * With ELECTIONS_ONLY a winner steps down at once, so that four nodes can be searched for two terms.
 */
#ifndef NODES
#define NODES 3
#endif
#ifndef TERMS
#define TERMS 2
#endif
/* How many nodes may ever lose data. The rule could only hold the others back, so they skip it. */
#ifndef FRAGILE
#define FRAGILE 1
#endif
/* How many nodes a roll call may do without, besides those that are declared lost. */
#ifndef SPARE
#define SPARE (1 - NODES % 2)
#endif

#define ALL ((1 << NODES) - 1)
#define BIT(n) (1 << (n))
#define HAS(set, n) (((set) >> (n)) & 1)
#define SIZE(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3) + HAS(set, 4))
#define MAJORITY(set) (2 * SIZE(set) > NODES)
#define WITHIN(part, whole) (((part) & (whole)) == (part))
#define OPENING(t) BIT(2 * (t) - 2)
#define REJOIN(t) BIT(2 * (t) - 1)

mtype = { follower, candidate, leader, unproven, floored, proven };

typedef Node {
  /* On disk. */
  byte term;
  bit voted;
  byte log;

  mtype role = follower;
  byte backers; /* a candidate's voters, or who acknowledged a leader's last entry */

  mtype standing = proven;
  byte rejoin; /* the entry that names this run */
  byte floor;
  byte newTerm /* above the term of any leader that may hold its forgotten acknowledgements */
};

Node node[NODES];

/* What node 0's memory says that it has promised, and a snapshot's disk and memory, which agree. */
#define PROMISES(n) (1 + n.log + 64 * (2 * n.term + n.voted))
short memory, image; /* 0 if there is none */

byte committed;
byte ledTerms;
byte forgetful; /* lost data and not proven since; always a minority */

/* The roll call under way. Allowing one at a time keeps the search small. */
#define NOBODY 255
byte caller = NOBODY;
byte answered, heardTerm, heardLog;
byte spared, lost; /* the nodes that it does without */

#define me node[i]
#define peer node[j]
#define COUNTS(n) (n.standing == proven || n.standing == floored)
#define MINORITY(set) (2 * SIZE(set) < NODES)
#define EXCUSED (spared | lost)
#ifdef WITHOUT_LOST_LIMIT
#define MAY_LOSE(n) true
#else
#define MAY_LOSE(n) MINORITY(forgetful | lost | BIT(n))
#endif
#define MAY_FORGET (i < FRAGILE && MINORITY(forgetful | lost | BIT(i)))
#define MAY_EXCUSE (caller == i && i != j && answered == 0 && !HAS(EXCUSED, j) && \
                    MAJORITY(ALL & ~(EXCUSED | BIT(j))))
#define MAY_VOTE(n, last) (n.standing == proven || (n.standing == floored && last >= n.floor))
#ifdef WITHOUT_WITHHELD_ACKS
#define MAY_ACK(n) true
#else
#define MAY_ACK(n) COUNTS(n)
#endif

/*
 * A decision must still have its majority when it is made, or the next lost disk could undo it.
 * Checking that finds in a small site what would take a larger one to go visibly wrong.
 */
#define THOSE(test) (test(0) | test(1) << 1 | test(2) << 2 | test(3 % NODES) << 3 | test(4 % NODES) << 4)
#define STILL_MAJORITY(test) MAJORITY((THOSE(test) & ALL) | forgetful)
#define KEEPS_VOTE(n) (node[n].term > me.term || (node[n].term == me.term && node[n].voted))
#define KEEPS_LOG(n) WITHIN(me.log, node[n].log)

inline follow(toTerm) {
  if
  :: toTerm > me.term -> me.term = toTerm; me.voted = false
  :: else
  fi;
  me.role = follower;
  me.backers = 0
}

inline endRollCall() {
  caller = NOBODY; answered = 0; heardTerm = 0; heardLog = 0; spared = 0; lost = 0
}

inline become(newStanding) {
  me.standing = newStanding; me.newTerm = 0;
  memory = (i == 0 && newStanding != unproven -> 0 : memory);
  if
  :: caller == i -> endRollCall()
  :: else
  fi
}

inline prove() {
  become(proven); me.rejoin = 0; me.floor = 0;
  forgetful = forgetful & ~BIT(i)
}

inline proveIfAtFloor() {
  if
  :: me.standing == floored && me.log >= me.floor -> prove()
  :: else
  fi
}

inline restart() {
  follow(me.term);
#ifdef WITHOUT_RULE
  prove();
#else
  if
  :: i < FRAGILE -> become(unproven); me.rejoin = 0; me.floor = 0
  :: else
  fi;
#endif
#ifndef WITHOUT_SECOND_ROUND
  /* A roll call counts only runs that answered the round before, and so were alive at its start. */
  if
  :: !HAS(answered | EXCUSED, i) -> endRollCall()
  :: else
  fi
#endif
}

/* The recount lets a candidate win only by votes that were all remembered at one moment. */
inline withdrawVote(n) {
  if
  :: node[n].role == candidate && !MAJORITY(node[n].backers) ->
     node[n].backers = node[n].backers & ~BIT(i)
  :: else
  fi
}

/* Goes back to any earlier term, with no vote and at most the log that it had then. */
inline forget(oldTerm) {
  forgetful = forgetful | BIT(i);
#ifndef WITHOUT_RECOUNT
  withdrawVote(0); withdrawVote(1); withdrawVote(2); withdrawVote(3 % NODES); withdrawVote(4 % NODES);
#endif
  me.term = oldTerm;
  me.voted = false;
  me.log = me.log & (BIT(2 * oldTerm) - 1)
}

/* A proven node notes each promise before making it, so the note is current whenever the run ends. */
inline remember() {
#ifdef TRUST_MEMORY
  memory = (i == 0 && me.standing == proven -> PROMISES(me) : memory)
#else
  skip
#endif
}

inline restoreSnapshot() {
  forget((image - 1) / 128);
  me.voted = (image - 1) / 64 % 2;
  me.log = (image - 1) % 64;
#ifdef RESUMED_PROCESS
  follow(me.term); prove()
#else
  restart()
#endif
}

/* One process for each node i and each peer j that it may hear from. */
active [NODES * NODES] proctype Link() {
  byte i = _pid / NODES, j = _pid % NODES;
end:
  do
  /* Elections. */
  :: d_step { i == j && me.standing == proven && me.term < TERMS ->
       me.term++; me.voted = true; me.role = candidate; me.backers = BIT(i) }
  :: d_step { i != j && peer.role == candidate && peer.log >= me.log && MAY_VOTE(me, peer.log) &&
              (peer.term > me.term || (peer.term == me.term && !me.voted)) ->
       follow(peer.term); me.voted = true; peer.backers = peer.backers | BIT(i) }
  :: d_step { i == j && me.role == candidate && MAJORITY(me.backers) ->
       assert(!HAS(ledTerms, me.term) && STILL_MAJORITY(KEEPS_VOTE));
       ledTerms = ledTerms | BIT(me.term);
#ifdef ELECTIONS_ONLY
       follow(me.term)
#else
       me.role = leader; me.log = me.log | OPENING(me.term); me.backers = BIT(i)
#endif
     }

  /* Replication. */
  :: d_step { i != j && peer.role == leader && peer.term >= me.term ->
       follow(peer.term); me.log = peer.log; proveIfAtFloor();
       if
       :: MAY_ACK(me) -> peer.backers = peer.backers | BIT(i)
       :: else
       fi }
  :: d_step { i == j && me.role == leader && MAJORITY(me.backers) ->
       assert(WITHIN(committed, me.log) || WITHIN(me.log, committed));
       assert(STILL_MAJORITY(KEEPS_LOG));
       committed = committed | me.log }

  /* Faults. */
  :: d_step { i == j -> remember(); restart() }
  :: d_step { j <= me.term && MAY_FORGET -> remember(); forget(j); restart() }
  :: d_step { i == j && me.term > 0 && MAY_FORGET ->
       remember(); forget(me.term); me.log = me.log & (OPENING(me.term) - 1); restart() }
#ifdef SNAPSHOTS
  :: d_step { _pid == 0 && image == 0 && me.standing == proven -> image = PROMISES(me) }
  :: d_step { _pid == 0 && image != 0 && MAY_FORGET ->
       restoreSnapshot();
#ifdef TRUST_MEMORY
       memory = image;
#endif
       image = 0 }
#endif
#ifdef TRUST_MEMORY
  :: d_step { _pid == 0 && me.standing == unproven -> memory = 0; restart() } /* a loss of power */
  :: d_step { _pid == 0 && me.standing == unproven && memory == PROMISES(me) -> prove() }
#endif

  /* The first way back: an entry made after the restart, and committed by the others. */
  :: d_step { peer.role == leader && !COUNTS(me) && !(peer.log & REJOIN(peer.term)) ->
       peer.log = peer.log | REJOIN(peer.term); peer.backers = BIT(j); me.rejoin = REJOIN(peer.term) }
  :: d_step { i == j && (me.rejoin & me.log & committed) -> prove() }

  /* The second: a roll call of all who are not excused, which the caller answers last. */
  :: d_step { i == j && me.standing == unproven && caller == NOBODY -> caller = i }
  :: d_step { MAY_EXCUSE && SIZE(spared) < SPARE -> spared = spared | BIT(j) }
  :: d_step { MAY_EXCUSE && MAY_LOSE(j) -> lost = lost | BIT(j) }
  :: d_step { caller == j && me.term < peer.newTerm -> follow(peer.newTerm) }
  :: d_step { caller == i && !HAS(answered | EXCUSED, j) && (i != j || (answered | EXCUSED | BIT(i)) == ALL) &&
              (EXCUSED == 0 || peer.term >= me.newTerm) ->
       answered = answered | BIT(j);
#ifndef WITHOUT_TERM_FLOOR
       heardTerm = (peer.term > heardTerm -> peer.term : heardTerm);
#endif
#ifndef WITHOUT_LOG_FLOOR
       heardLog = (peer.log > heardLog -> peer.log : heardLog);
#endif
       if
#ifndef WITHOUT_NEW_TERM
       :: i == j && EXCUSED != 0 && me.newTerm == 0 ->
          me.newTerm = (heardTerm < TERMS -> heardTerm + 1 : TERMS + 1); endRollCall()
       :: i == j && (EXCUSED == 0 || me.newTerm != 0) ->
#else
       :: i == j ->
#endif
#ifndef WITHOUT_TERM_FLOOR
          follow(heardTerm); me.voted = true;
#endif
          me.floor = heardLog; become(floored)
       :: else
       fi;
       proveIfAtFloor() }
  od
}
