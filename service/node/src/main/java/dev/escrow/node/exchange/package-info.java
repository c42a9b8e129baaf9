/**
 * Lets the primaries of a busy site share their datagrams to other sites, since a packet costs a
 * small machine as much as dozens of calls do.
 *
 * <p>Each primary's {@link dev.escrow.node.exchange.Outlet} trades one bundle for each beat with a
 * node that has time to spare. That node's {@link dev.escrow.node.exchange.Exchange} trades about
 * as many with each other site's.
 *
 * <p>Invariant: to a part, this is only a network that is up to two beats slower. No datagram is
 * read, changed or made up here, so no part's heartbeat says anything for another. A datagram goes
 * straight unless every hop to its receiver has just been shown to work both ways.
 */
package dev.escrow.node.exchange;
