/**
 * What a node needs of its machine: a loop, a disk, a network and memory that outlasts a process.
 *
 * <p>Invariant: a real host and a simulated one make the same promises, and a node relies on no
 * others.
 */
package dev.escrow.host;
