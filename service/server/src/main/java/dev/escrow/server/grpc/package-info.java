/**
 * The gRPC listener, with its unary calls and its stream.
 *
 * <p>Invariant: it only translates. Every call goes through the ingress, as an HTTP call does.
 */
package dev.escrow.server.grpc;
