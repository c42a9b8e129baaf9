/**
 * The commands that try or test the service, such as {@code demo} and {@code simulate}.
 *
 * <p>Invariant: {@code escrow} finds them only by name, so that a production node's package can
 * leave this jar and the simulator out.
 */
package dev.escrow.commands;
