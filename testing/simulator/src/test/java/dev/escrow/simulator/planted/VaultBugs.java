package dev.escrow.simulator.planted;

import java.util.List;

/** Mistakes in what lets a divided site trim its log: see journal/the-vault.md for the rules. */
final class VaultBugs {
  private static final TestClass VAULT = new TestClass("raft/VaultTest");

  static final List<Bug> ALL =
      List.of(
          new Bug(
              "seal-one-holder-short",
              "A checkpoint is sealed with one fragment too few to outlive half of the site",
              "raft/shared/Curator",
              ">= draft.freshK()",
              ">= draft.freshK() - 1",
              VAULT),
          new Bug(
              "vault-outlives-a-minority",
              "In a site of even size, the vault counts on losing fewer than half of the nodes",
              "raft/vault/Slack",
              "- members.size() / 2;",
              "- (members.size() - 1) / 2;",
              VAULT),
          new Bug(
              "sealed-fragments-swept",
              "A node deletes the sealed fragments as soon as the next spread begins",
              "raft/vault/Custody",
              "seal != null && seal.catalogue().equals(catalogue.id())",
              "seal != null && !isOpen() && seal.catalogue().equals(catalogue.id())",
              VAULT),
          new Bug(
              "members-change-uncounted",
              "A site's members change though too few of the new ones have the fragments",
              "raft/shared/Floors",
              "!outlasts(part, next, lost, next.and(goal))",
              "false",
              VAULT),
          new Bug(
              "floor-passes-a-part",
              "The log is trimmed as far as any one part has been saved",
              "raft/shared/Floors",
              ".min().orElseThrow()",
              ".max().orElseThrow()",
              new TestClass("raft/SharedLogTrimmingTest")));

  private VaultBugs() {}
}
