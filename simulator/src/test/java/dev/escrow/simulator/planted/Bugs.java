package dev.escrow.simulator.planted;

import java.util.List;

/** Mistakes that a careful person could make, each of which breaks a promise of the contract. */
final class Bugs {
  private static final String MADE = "rights were made";
  private static final String LOST = "rights were lost";
  private static final String UNFOUNDED = "called insufficient while";
  private static final String UNSYNCED = "nodes have synced";
  private static final String DIVERGED = "disagrees with its site";

  static final List<Bug> ALL =
      List.of(
          new Bug(
              "record-twice",
              "A resent frame is applied from its start, not from the cursor",
              List.of(
                  new Bug.Edit(
                      "node/Inbox",
                      "frame.split(queuedEnds[from][lane], queuedChecksums[from][lane], PIECE_BYTES)",
                      "List.of(frame)"),
                  new Bug.Edit(
                      "core/Streams",
                      "checksums[index] = frame.checksum();",
                      "checksums[index] = frame.checksum(); cursors[index] = frame.first();")),
              MADE),
          new Bug(
              "no-debit",
              "A site gives rights to a borrower and keeps them too",
              "core/Holdings",
              "debit(account, Math.clamp(spare - kept, 0, wanted))",
              "Math.clamp(spare - kept, 0, wanted)",
              MADE),
          new Bug(
              "broken-pledge",
              "A site keeps a loan that it had pledged back",
              "core/Holdings",
              "units -= takenBack;",
              "",
              MADE),
          new Bug(
              "duplicate-kept",
              "An ID charged at two sites is paid for twice",
              "core/Holdings",
              "ids.applyVoid(charge, order.upTo())",
              "0",
              LOST),
          new Bug(
              "void-in-full",
              "A duplicate is returned in full, though the earlier charge was smaller",
              "core/Voids",
              "Math.min(match.earlier().units(), match.later().units())",
              "match.later().units()",
              MADE),
          new Bug(
              "count-unchecked-spending",
              "Insufficient counts spending that the index has yet to compare",
              "core/Book",
              "get(SPENT, at) - checkedSpent(at)",
              "0",
              "wrong_refusal"),
          new Bug(
              "ceiling-omits-due",
              "Insufficient leaves out a duplicate whose void is on its way",
              "core/Book",
              "+ books.voids.dueTo(holders & members(), account)",
              "",
              "wrong_refusal"),
          new Bug(
              "no-barrier",
              "After a heal, insufficient is judged before the other side's purchases arrive",
              "core/InsufficiencyProof",
              "batch.isPassedBy(site.topology.roster().members())",
              "!site.partitioned()",
              UNFOUNDED + "|wrong_refusal"),
          new Bug(
              "late-grant-dropped",
              "A site drops the rights of a grant that comes after it has given up",
              "core/Outcomes",
              "holdings.receive(steward, account, units);",
              "",
              LOST),
          new Bug(
              "hasty-loser",
              "The loser of a race is refused while the winner may still withdraw",
              "core/InsufficiencyProof",
              "if (grant.confirmed)",
              "if (true)",
              "wrong_refusal"),
          new Bug(
              "hasty-purchase",
              "A minted purchase is acknowledged before the steward has heard of it",
              "core/Purchases",
              "hold(waiting, ticket, answer);",
              "site.answer(ticket, answer);",
              "wrong_refusal"),
          new Bug(
              "parked-id-spends",
              "A retry spends local rights while its first attempt waits for the steward",
              "core/Redemptions",
              "!parked.hasId(attempt.id())",
              "true",
              LOST + "|charged_twice"),
          new Bug(
              "grant-forgotten",
              "A site does not remember an ID that a grant paid for",
              "core/Holdings",
              "addGrant(granter, account, request.units()); charge(row, request);",
              "addGrant(granter, account, request.units()); row.add(HELD, -request.units());"
                  + " row.add(SPENT, request.units());",
              "charged_twice|lost"),
          new Bug(
              "image-lacks-pledges",
              "A checkpoint leaves out the pledges",
              "core/Holdings",
              "pledges.forEach(",
              "Map.<Key, List<Long>>of().forEach(",
              DIVERGED + "|" + MADE + "|NullPointerException"),
          new Bug(
              "no-suspension",
              "An heir credits an own ID that the lost steward may have credited",
              "core/Suspensions",
              "? null : No.SUSPENDED",
              "? null : null",
              "credited at site|" + MADE),
          new Bug(
              "sale-untold",
              "An heir takes no note of its steward's sale",
              "core/Sales",
              "book.learnSold(sale.seller(), sale.sold());",
              "",
              "after the fence, the purchases"),
          new Bug(
              "write-off-omits-due",
              "A duplicate that a lost payer never took back is left out of the write-off",
              "core/Recount",
              "sum.units() - paidBefore",
              "sum.units()",
              "after the fence"),
          new Bug(
              "past-deadline",
              "An attempt enters the log after its deadline",
              "node/Leader",
              "now - attempt.deadlineNanos >= 0",
              "false",
              "past its deadline"),
          new Bug(
              "findings-ignored",
              "A replica takes an ID for new although the leader found its charge",
              "store/Charges",
              "findings.charges().isEmpty() ? null : findings.charges().get(key)",
              "null",
              DIVERGED + "|charged_twice|lost"),
          new Bug(
              "half-is-enough",
              "An entry commits on exactly half of an even site",
              "log/Followers",
              "int majority = replica.members().majority();",
              "int majority = (nodes.size() + 1) / 2;",
              UNSYNCED),
          new Bug(
              "ack-before-sync",
              "The leader counts its own copy of an entry before syncing it",
              "log/Followers",
              "return replica.syncedIndex();",
              "return replica.lastIndex();",
              UNSYNCED),
          new Bug(
              "no-voting-rule",
              "A restarted node trusts its disk, and votes at once",
              "log/Admission",
              "proven = false;",
              "proven = true;",
              DIVERGED + "|went back in time"));

  private Bugs() {}

  static Bug named(String name) {
    return ALL.stream()
        .filter(bug -> bug.name().equals(name))
        .findFirst()
        .orElseThrow(() -> new IllegalArgumentException("no bug is called " + name));
  }
}
