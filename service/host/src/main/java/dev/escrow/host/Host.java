package dev.escrow.host;

/** Everything that a node may touch. The simulator supplies one, and a real machine another. */
public record Host(NodeId self, Loop loop, Disk disk, BootMemory bootMemory, Network network) {}
