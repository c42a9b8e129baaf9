package dev.escrow.simulator.planted;

import java.util.List;

/** Mistakes that a careful person could make, each of which breaks a promise of the contract. */
final class Bugs {
  static final List<Bug> ALL =
      List.of(
          new Bug(
              "record-twice",
              "A resent frame is applied from its start, not from the cursor",
              "core/Streams",
              "int index = index(frame.from(), frame.lane());",
              "int index = index(frame.from(), frame.lane());"
                  + " cursors[index] = Math.min(cursors[index], frame.first());"),
          new Bug(
              "no-debit",
              "A site gives rights to a borrower and keeps them too",
              "core/Holdings",
              "debit(account, placement.gift(held(account), borrow.units()))",
              "placement.gift(held(account), borrow.units())"),
          new Bug(
              "broken-pledge",
              "A site keeps a loan that it had pledged back",
              "core/Holdings",
              "units -= takenBack;",
              ""),
          new Bug(
              "duplicate-kept",
              "An ID charged at two sites is paid for twice",
              "core/Claims",
              "Math.max(cost, charged.units()) - cost",
              "charged.units()"),
          new Bug(
              "duplicate-returned-twice",
              "A withdrawn grant is refunded though its duplicate already was",
              "core/Claims",
              "recorded - Math.max(recorded, claim.units)",
              "-claim.units"),
          new Bug(
              "no-ceiling",
              "Insufficient is judged by the rights in sight, though a duplicate may return",
              "core/Steward",
              "refusal(claim, book.ceiling(), notCut)",
              "refusal(claim, book.within(-1), notCut)"),
          new Bug(
              "no-catching-up",
              "After a heal, insufficient is judged before the other side's purchases arrive",
              "core/Ledger",
              "steward.catchUpWith(absent & site.upSites());",
              "steward.catchUpWith(0);"),
          new Bug(
              "no-withdrawal",
              "A site gives up on a request and does not tell the steward",
              "core/Redemptions",
              "site.send(site.topology.stewardOf(account), new Withdraw(attempt.ticket));",
              ""),
          new Bug(
              "hasty-purchase",
              "A minted purchase is acknowledged before the steward has heard of it",
              "core/Purchases",
              "waiting.answers.add(new Held(ticket, answer));",
              "site.answer(ticket, answer);"),
          new Bug(
              "parked-id-spends",
              "A retry spends local rights while its first attempt waits for the steward",
              "core/Redemptions",
              "parked.isEmpty() || !parkedById.containsKey(id)",
              "true"),
          new Bug(
              "grant-forgotten",
              "A site does not remember an ID that the steward paid for",
              "core/Redemptions",
              "ids.remember(request.id(), request.units(), grant.site());",
              ""),
          new Bug(
              "image-lacks-pledges",
              "A checkpoint leaves out the pledges",
              "core/Holdings",
              "out.all(pledges.entrySet(),",
              "out.all(Map.<Key, List<Long>>of().entrySet(),"),
          new Bug(
              "past-deadline",
              "An attempt enters the log after its deadline",
              "node/Leader",
              "nowNanos - attempt.deadlineNanos >= 0",
              "false"),
          new Bug(
              "half-is-enough",
              "An entry commits on exactly half of an even site",
              "log/Followers",
              "int majority = replica.members().majority();",
              "int majority = (nodes.size() + 1) / 2;"),
          new Bug(
              "ack-before-sync",
              "The leader counts its own copy of an entry before syncing it",
              "log/Followers",
              "return replica.syncedIndex();",
              "return replica.lastIndex();"),
          new Bug(
              "no-voting-rule",
              "A restarted node trusts its disk, and votes at once",
              "log/Admission",
              "proven = trusted;",
              "proven = true;"));

  private Bugs() {}

  static Bug named(String name) {
    return ALL.stream()
        .filter(bug -> bug.name().equals(name))
        .findFirst()
        .orElseThrow(() -> new IllegalArgumentException("no bug is called " + name));
  }
}
