package dev.escrow.api;

/**
 * An archiver's word that it has a site's events up to {@code seq} on its disk. The site keeps all
 * later ones until the archiver acknowledges them too, or an operator releases it.
 *
 * @param archiver a name that no other archive has
 * @param cluster the ID in a node's status. Another cluster's nodes refuse the word
 * @param site the site whose events are meant. Another site's nodes refuse the word
 * @param everySite whether all other sites, and any that join, are to keep their events too
 */
public record Acknowledgement(
    String archiver, String cluster, String site, long seq, boolean everySite) {
  public static boolean isName(String archiver) {
    return archiver.matches("[A-Za-z0-9-]{1,64}");
  }
}
