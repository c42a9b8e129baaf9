package dev.escrow.ledger.membership;

import static dev.escrow.base.Invariants.check;

import dev.escrow.ledger.channel.Frame;
import dev.escrow.ledger.context.LedgerContext;
import dev.escrow.ledger.context.Reconfiguration;
import dev.escrow.ledger.model.Configuration;
import dev.escrow.ledger.model.LaneHeader;
import dev.escrow.ledger.model.Message;
import dev.escrow.ledger.model.ProtocolVersion;
import dev.escrow.ledger.model.Roster;
import dev.escrow.ledger.model.Topology;
import dev.escrow.ledger.model.View;
import dev.escrow.ledger.state.Components;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Brings a ledger's topology up to date from cluster files, {@link LaneHeader}s and operators'
 * orders, and tells its parts of each change. It also decides whose frames the ledger takes.
 */
public final class Membership {
  private final LedgerContext site;
  private final Components components;
  private final Quorum quorum;
  private final Runnable flushSales;
  private final ObjIntConsumer<View> changeView;

  /**
   * @param flushSales sends the copies of this entry's sales, which depend on their stewards
   * @param changeView takes the new view, and the sites that have been out of reach until now
   */
  public Membership(
      LedgerContext site,
      Components components,
      Quorum quorum,
      Runnable flushSales,
      ObjIntConsumer<View> changeView) {
    this.site = site;
    this.components = components;
    this.quorum = quorum;
    this.flushSales = flushSales;
    this.changeView = changeView;
  }

  /**
   * Takes the cluster file of the log's first entry, which may name sites that have yet to join.
   */
  public void start(Topology.Timing file) {
    var roster = new Roster(Math.max(file.founders(), site.self + 1), 0);
    site.topology = site.topology.with(file).with(roster);
    if (site.reconfiguration.isActive()) {
      quorum.announce();
    } else {
      beginJoining();
    }
  }

  /** Starts the reconfiguration that the members will start when they hear from this new site. */
  private void beginJoining() {
    components.forEach(part -> part.onReconfigured(site.topology));
  }

  /** A leader's view knows of links and not of members. This is its part that the log needs. */
  public View linksOf(View links) {
    Topology topology = site.topology;
    return links.among(
        topology.roster().members(), site.reconfiguration.newlyFenced() | topology.unlistedSites());
  }

  /**
   * The view by which the ledger decides. A site that is still joining counts as silent, so that no
   * rights go to it. In a partition it counts as cut off, since it may wait for the missing members
   * until the heal.
   */
  public View viewOf(View links) {
    View view = linksOf(links);
    int joining = site.reconfiguration.joiningSites();
    return (view.cut() & site.others()) == 0 ? view.withSilent(joining) : view.among(~0, joining);
  }

  public void adopt(Roster news) {
    adopt(site.topology.configuration().with(news));
  }

  /** Takes in news of a fence, a join or a move: see {@link Reconfiguration}. */
  void adopt(Configuration news) {
    Topology before = site.topology;
    Configuration next = reprieved(reprieved(before.configuration()).merge(news));
    if (next.equals(before.configuration())) {
      return;
    }
    check(next.roster().has(site.self), "nothing is sent to a fenced site");
    // Whatever waits for a fenced site first gives up on it, as in a cut.
    changeView.accept(site.view.among(~0, next.roster().fenced() & ~before.roster().fenced()), 0);
    flushSales.run();
    site.topology = before.with(next);
    components.forEach(part -> part.onReconfigured(before));
    changeView.accept(viewOf(site.view), ~before.roster().members());
  }

  /** Under the first version, the last members' orders to retire only rest until a site joins. */
  private Configuration reprieved(Configuration configuration) {
    return site.upgrade.active() >= ProtocolVersion.SECOND
        ? configuration.reprievingTheLast()
        : configuration;
  }

  /** Whatever waits for a slot to be complete is reviewed as at any change of the view. */
  public void onRestated(int from, Message.Restated restated) {
    if (site.reconfiguration.onRestated(from, restated)) {
      changeView.accept(viewOf(site.view), 0);
    }
  }

  /** A site that has left tells the members to fence it. */
  public LaneHeader headerFor(int receiver, boolean hasLeft) {
    Configuration own = site.topology.configuration();
    Configuration news = quorum.hasAdopted(receiver) ? null : own;
    return new LaneHeader(
        site.generations.current(),
        site.generations.tick(),
        site.topology.founders(),
        hasLeft ? own.retired(site.self) : news,
        site.upgrade.versions());
  }

  /** Whether the site is a member, or is new and may join. Frames from any other are dropped. */
  private boolean takesFramesFrom(int other) {
    Roster roster = site.topology.roster();
    return other < roster.size() ? roster.has(other) : site.listings.allExpect(other);
  }

  public boolean isReadyFor(Frame frame) {
    return takesFramesFrom(frame.from())
        && site.reconfiguration.isActive()
        && site.upgrade.canRead(frame.header().versions())
        && !showsThisSiteToBeNew(frame.header());
  }

  /** The frame without its records, if the ledger is not ready for those but needs its header. */
  public @Nullable Frame headerNews(Frame frame) {
    if (isReadyFor(frame) || !takesFramesFrom(frame.from())) {
      return null;
    }
    Configuration ours = site.topology.configuration();
    Configuration theirs = frame.header().configuration();
    boolean isNews =
        !site.reconfiguration.hasHeardFrom(frame.from())
            || showsThisSiteToBeNew(frame.header())
            || site.upgrade.isNews(frame.from(), frame.header().versions())
            || (theirs != null && !ours.merge(theirs).equals(ours));
    return isNews ? frame.headerOnly() : null;
  }

  /** Whether this site's cluster file was wrong to call it a founder. */
  private boolean showsThisSiteToBeNew(LaneHeader header) {
    return header.founders() <= site.self && site.self < site.topology.founders();
  }

  /** Takes the frame's header, and tells whether its records may be read. */
  public boolean admit(Frame frame) {
    int from = frame.from();
    LaneHeader header = frame.header();
    if (!takesFramesFrom(from)) {
      return false;
    }
    if (showsThisSiteToBeNew(header)) {
      site.topology = site.topology.foundedBy(header.founders());
      beginJoining();
    }
    if (header.configuration() != null) {
      adopt(header.configuration());
    }
    if (from >= site.topology.size()) {
      adopt(new Roster(from + 1, 0));
    }
    site.generations.observe(header.generation(), header.tick());
    site.upgrade.observe(from, header.versions());
    site.reconfiguration.onHeader(from);
    // The header of a site that has retired fences that site itself.
    return site.reconfiguration.isActive()
        && site.upgrade.canRead(header.versions())
        && site.topology.roster().has(from);
  }
}
