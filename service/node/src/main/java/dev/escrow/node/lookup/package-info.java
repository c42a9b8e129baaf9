/**
 * Looks request IDs up before they enter the log, on the nodes that have their filters in memory.
 *
 * <p>{@link dev.escrow.node.config.Ownership} divides the IDs into slices, and gives each node one.
 * A front asks the owners about its calls, and the leader asks about whatever else goes into an
 * entry. Both use {@link dev.escrow.node.lookup.IdLookups}.
 *
 * <p>Invariant: every ID of an entry has been looked up, in a state that the leader's own store has
 * lately been in. Who looked it up is a matter of speed alone, since every node stores every ID.
 */
package dev.escrow.node.lookup;
