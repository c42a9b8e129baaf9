/*
 * A register that is written on a majority, whose nodes may each run on a second machine, and the
 * rule that lets only one of the two count (dev.escrow.raft.model.CrashVector). A term's vote and a log's entry
 * are both such writes. It must fail with any part removed.
 *
 * holds: -DSAFETY -DNOREDUCE
 * fails: -DSAFETY -DNOREDUCE -DWITHOUT_SAVING
 * fails: -DSAFETY -DNOREDUCE -DWITHOUT_TELLING
 * holds: -DSAFETY -DNOREDUCE -DNODES=4
 *
 * Node 0 has a twin, which starts empty at any moment and calls the roll, doing without one node if
 * the site is even. Two writers each ask machines for their one promise, and keep the answers for
 * as long as they like. Only one of them may gather a majority.
 */
#ifndef NODES
#define NODES 3
#endif
#define TWIN NODES

byte promised[NODES + 1]; /* to which writer, if any; the twin's is the last */
bit knowsTwin[NODES + 1];
bit admitted;
byte winners;

active proctype RollCall() {
  byte node = 1, spared;
  if
  :: NODES % 2 == 0 -> select(spared : 0 .. NODES - 1)
  :: else
  fi;
  do
  :: d_step { node < NODES ->
       if
       :: node != spared ->
#ifndef WITHOUT_SAVING
          knowsTwin[node] = true;
#endif
          promised[TWIN] = promised[TWIN] | promised[node]
       :: else
       fi;
       node++ }
  :: d_step { node == NODES -> admitted = true; knowsTwin[TWIN] = true }; break
  od
}

/* The twin has spent its promise if any node that it heard had given one. */
inline ask(machine) {
  promised[machine] = _pid;
#ifndef WITHOUT_TELLING
  superseded = superseded | knowsTwin[machine];
#endif
  if
  :: machine == 0 -> hasOld = true
  :: machine == TWIN -> hasTwin = true
  :: else -> others++
  fi
}

#define MAY_ASK(machine) (machine <= NODES && promised[machine % (NODES + 1)] == 0 && (machine != TWIN || admitted))

active [2] proctype Writer() {
  byte others;
  bit hasOld, hasTwin, superseded;
end:
  do
  :: d_step { MAY_ASK(0) -> ask(0) }
  :: d_step { MAY_ASK(1) -> ask(1) }
  :: d_step { MAY_ASK(2) -> ask(2) }
  :: d_step { MAY_ASK(3) -> ask(3) }
  :: d_step { MAY_ASK(4) -> ask(4 % (NODES + 1)) }
  :: d_step { 2 * (others + (hasTwin || (hasOld && !superseded))) > NODES ->
       winners++; assert(winners == 1) }; break
  od
}
