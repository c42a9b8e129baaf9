/**
 * Every decision of the client library, with no threads, sockets or clocks of its own, so that the
 * simulator runs the very code that callers do.
 *
 * <p>{@link dev.escrow.client.core.Dispatcher} makes single attempts, and {@link
 * dev.escrow.client.core.Retrier} makes calls out of them. One thread calls both, and runs the
 * callbacks of their ports, {@link dev.escrow.client.core.Timers} and {@link
 * dev.escrow.client.core.Connector}.
 */
package dev.escrow.client.core;
