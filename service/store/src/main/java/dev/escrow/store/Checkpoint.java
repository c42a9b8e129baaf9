package dev.escrow.store;

import dev.escrow.ledger.model.IdKind;
import dev.escrow.ledger.state.Snapshot;
import dev.escrow.store.file.FrameFile;
import dev.escrow.store.file.Manifest;
import dev.escrow.store.file.Workspace;
import dev.escrow.store.ids.Charges;
import dev.escrow.store.spool.Tails;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * One checkpoint being saved. The charges, the spools and the image are captured at once and
 * written side by side; the manifest follows the last of them.
 */
final class Checkpoint {
  private final Workspace workspace;
  private final String folder;
  private final Runnable done;
  private final Tails spools;
  private final List<FrameFile> held = new ArrayList<>();
  private final Charges.Snapshot[] charges = new Charges.Snapshot[IdKind.ALL.size()];
  private List<FrameFile> imageFiles = List.of();
  private int partsLeft = charges.length + 2;

  Checkpoint(Workspace workspace, String folder, Tails spools, Runnable done) {
    this.workspace = workspace;
    this.folder = folder;
    this.done = done;
    this.spools = spools;
  }

  void save(List<Charges> liveCharges, SnapshotChain chain, Snapshot image) {
    spools.write(this::partSaved);
    for (IdKind kind : IdKind.ALL) {
      liveCharges
          .get(kind.ordinal())
          .snapshot(
              snapshot -> {
                snapshot.runs().forEach(run -> hold(run.file()));
                charges[kind.ordinal()] = snapshot;
                partSaved();
              });
    }
    chain.write(
        image,
        files -> {
          imageFiles = files;
          partSaved();
        });
  }

  private void hold(FrameFile file) {
    file.retain();
    held.add(file);
  }

  private void partSaved() {
    if (--partsLeft == 0) {
      workspace.compute(this::describe, this::publish);
    }
  }

  private Manifest.Writer describe() {
    var manifest = new Manifest.Writer();
    Arrays.stream(charges).forEach(snapshot -> snapshot.save(manifest));
    spools.save(manifest);
    manifest.out().all(imageFiles, manifest::file);
    return manifest;
  }

  private void publish(Manifest.Writer manifest) {
    manifest.publish(
        workspace,
        folder,
        () -> {
          held.forEach(FrameFile::release);
          spools.release();
          done.run();
        });
  }
}
