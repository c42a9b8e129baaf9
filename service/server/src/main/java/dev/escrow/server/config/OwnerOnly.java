package dev.escrow.server.config;

import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermissions;

/** The permissions with which secrets and a node's data are created, whatever the umask. */
public final class OwnerOnly {
  public static final FileAttribute<?> FILE = permissions("rw-------");
  public static final FileAttribute<?> FOLDER = permissions("rwx------");

  private OwnerOnly() {}

  private static FileAttribute<?> permissions(String text) {
    return PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString(text));
  }
}
