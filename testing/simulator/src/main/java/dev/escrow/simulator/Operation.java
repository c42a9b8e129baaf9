package dev.escrow.simulator;

/** A change that an operator makes to a running cluster, as the pages in {@code docs} describe. */
public sealed interface Operation {
  /** When it begins, in seconds from the start of load. */
  double atS();

  /** Adds the site's last nodes and retires some of its first ones, in one edit of the file. */
  record ChangeMembers(double atS, int site, int added, int retired) implements Operation {}

  /**
   * Adds the workload's last site, which until then is switched off and in no cluster file.
   *
   * @param withRestarts whether every node is restarted to take up the file. A lone node always is
   */
  record AddSite(double atS, boolean withRestarts) implements Operation {}

  /**
   * Has the steward of a random slot give its slots to a random member.
   *
   * @param amongAll whether a site that joins, or that is to be lost, takes part
   */
  record MoveSlots(double atS, boolean amongAll) implements Operation {}

  /**
   * Loses a site for ever, fences it, and reopens the accounts that it stewarded.
   *
   * @param fenceAfterS the time from the loss to the first attempt at the fence
   * @param stopAfterS the time from the fence until the site is switched off or its links heal
   * @param reopenAfterS the time from then until the payments are compared
   */
  record LoseSite(
      double atS,
      int site,
      Manner manner,
      double fenceAfterS,
      double stopAfterS,
      double reopenAfterS)
      implements Operation {}

  /**
   * Is no operator's work: the regulars of one part's team lose power, and return after so long.
   *
   * @param destroyed whether they return with empty disks
   * @param spared how many of them run on, so that the team is only thin
   */
  record LoseTeam(double atS, int site, int part, double forS, boolean destroyed, int spared)
      implements Operation {}

  /** Drains a site, and removes it if the retention period lets it close during the run. */
  record RetireSite(double atS, int site) implements Operation {}

  /** Edits the retention period, which until then is the first figure. The two may be equal. */
  record SetRetention(double atS, long fromSeconds, long toSeconds) implements Operation {}

  /** Starts the founders from an earlier release's data: see {@link MigratedStart}. */
  record Migrate() implements Operation {
    @Override
    public double atS() {
      return 0;
    }
  }

  /** How a site is lost. */
  enum Manner {
    /** All of its nodes lose power. */
    DESTROYED,
    /** It is cut off and goes on serving its callers, until it is switched off after the fence. */
    CUT_OFF,
    /** It is cut off and goes on serving. After the fence its links heal, and it must halt. */
    RETURNS
  }
}
