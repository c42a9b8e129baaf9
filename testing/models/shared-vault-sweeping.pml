/*
 * A seal counts only the nodes that its fresh files need, and inherits the rest from the seal before it.
 * Nodes delete what their own log no longer names, however far that lags. Every sealed file still outlives the
 * loss of any half of the members. The rules are numbered as in journal/the-vault.md.
 *
 * holds: -DSAFETY -DNOREDUCE
 * fails: -DSAFETY -DNOREDUCE -DSWEEP_WITHOUT_THE_CATALOGUE
 * fails: -DSAFETY -DNOREDUCE -DSWEEP_LATER_CATALOGUES
 * fails: -DSAFETY -DNOREDUCE -DSEAL_ANY_COMMISSION
 * fails: -DSAFETY -DNOREDUCE -DINHERIT_FROM_ANY_SEAL
 * fails: -DSAFETY -DNOREDUCE -DFIND_A_SEAL_WITH_A_NODE_DOWN
 *
 * Two fragments rebuild the old file, and one the new. Each checkpoint has either file, or both.
 * shared-vault.pml has the losses of data and the changes of members.
 */
#define NODES 3
#define LAST 2
#define OLD 1
#define NEW 2

#define BIT(n) (1 << (n))
#define HAS(set, n) (((set) >> (n)) & 1)
#define SIZE(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2))
#define NEEDED(some) (((some) & OLD -> 2 : 1) + NODES / 2)

byte number;                /* of the latest commission in the log */
byte sealed;                /* the commission that the latest seal ended */
byte files[LAST + 1];       /* by commission, what its catalogue names */
byte fresh[LAST + 1];       /* those of them that the seal before it did not */
byte reported[LAST + 1];    /* the nodes that have said that they lack none of its files */

byte catalogues[NODES] = 1;
byte fragments[NODES] = OLD;
byte seenNumber[NODES];     /* the same two numbers, by the log that a node has applied */
byte seenSealed[NODES];

#define HOLD(file) (((fragments[0] & file) + (fragments[1] & file) + (fragments[2] & file)) / file)
#define OUTLIVES(file) ((files[sealed] & file) == 0 || HOLD(file) >= NEEDED(file))
#define CHECK assert(OUTLIVES(OLD) && OUTLIVES(NEW))

#define i (_pid - 1)
#ifdef SWEEP_LATER_CATALOGUES
#define MAY_NEED(c) (c == seenSealed[i] || c == seenNumber[i])
#else
#define MAY_NEED(c) (c == seenSealed[i] || c >= seenNumber[i])
#endif
#define NAMED_BY(c) (HAS(catalogues[i], c) -> files[c] : 0)
#define NAMED (NAMED_BY(0) | NAMED_BY(1) | NAMED_BY(2))
#ifdef SWEEP_WITHOUT_THE_CATALOGUE
#define KNOWS_SEAL true
#else
#define KNOWS_SEAL HAS(catalogues[i], seenSealed[i])
#endif
#ifdef SEAL_ANY_COMMISSION
#define IS_OPEN(c) (sealed < c && c <= number)
#else
#define IS_OPEN(c) (sealed < c && c == number)
#endif
#ifdef INHERIT_FROM_ANY_SEAL
#define INHERITED (files[sealed] | files[0])
#else
#define INHERITED files[sealed]
#endif

inline commission(some) { number++; files[number] = some; fresh[number] = some & ~INHERITED }

inline seal(c) {
  sealed = c; CHECK
#ifdef FIND_A_SEAL_WITH_A_NODE_DOWN
  ; assert(SIZE(reported[c]) >= NEEDED(files[c]))
#endif
}

#define STEPS(c) \
  :: d_step { c <= number && (MAY_NEED(c) || c > seenNumber[i]) -> catalogues[i] = catalogues[i] | BIT(c) } \
  :: d_step { HAS(catalogues[i], c) -> fragments[i] = fragments[i] | files[c] } \
  :: d_step { c > 0 && HAS(catalogues[i], c) && (files[c] & ~fragments[i]) == 0 -> \
       reported[c] = reported[c] | BIT(i) } \
  :: d_step { !MAY_NEED(c) -> catalogues[i] = catalogues[i] & ~BIT(c) }

active proctype Sequencer() {
  files[0] = OLD;
end:
  do
  :: d_step { number < LAST -> commission(OLD) }
  :: d_step { number < LAST -> commission(NEW) }
  :: d_step { number < LAST -> commission(3) }
  :: d_step { IS_OPEN(1) && SIZE(reported[1]) >= NEEDED(fresh[1]) -> seal(1) }
  :: d_step { IS_OPEN(2) && SIZE(reported[2]) >= NEEDED(fresh[2]) -> seal(2) }
  od
}

active [NODES] proctype Node() {
  files[0] == OLD;
end:
  do
  STEPS(0)
  STEPS(1)
  STEPS(2)
  :: d_step { seenNumber[i] = number; seenSealed[i] = sealed }
  :: d_step { KNOWS_SEAL -> fragments[i] = fragments[i] & NAMED; CHECK }
  od
}
