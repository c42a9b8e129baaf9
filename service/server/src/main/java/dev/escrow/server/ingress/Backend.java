package dev.escrow.server.ingress;

import dev.escrow.api.Behind;
import dev.escrow.node.parts.PartOrders;
import dev.escrow.node.request.Caller;
import dev.escrow.node.request.Intake;
import dev.escrow.node.request.SiteMoment;

/**
 * The way into one part of the accounts. All but {@link #intake} and {@link #moment} runs on that
 * part's loop.
 */
public interface Backend {
  Intake intake(Caller caller);

  SiteMoment moment();

  PartOrders orders();

  /** How long calls now wait here for their turn. */
  Behind behind();
}
