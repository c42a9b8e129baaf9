package dev.escrow.api;

/**
 * An archiver's word that it has a site's events up to {@code seq} on its disk. The site keeps all
 * later ones until the archiver acknowledges them too, or an operator releases it.
 *
 * @param archiver a name that no other archive has
 * @param cluster the ID in a node's status. Another cluster's nodes refuse the word
 * @param site the site whose events are meant. Another site's nodes refuse the word
 * @param everySite whether all other sites, and any that join, are to keep their events too
 * @param proof which feed and which copy of the archive the word is about
 */
public record Acknowledgement(
    String archiver, String cluster, String site, long seq, boolean everySite, Proof proof) {
  /**
   * What keeps a site from dropping events on a word that is not about them.
   *
   * @param stamp the feed's, or 0 if it is not known. A feed with another refuses the word
   * @param seqMillis the time of the event with that number, or 0 if it is not known. A feed in
   *     which that number is another event's refuses the word
   * @param round it rises only after the site has taken a word
   * @param nonce drawn for each round, and stored before it is sent. A site answers an earlier
   *     round, or another nonce, with {@link Code#ID_REUSED}: a clone is using the same name
   */
  public record Proof(long stamp, long seqMillis, long round, long nonce) {
    public static final Proof NONE = new Proof(0, 0, 0, 0);
  }

  public Acknowledgement(
      String archiver, String cluster, String site, long seq, boolean everySite) {
    this(archiver, cluster, site, seq, everySite, Proof.NONE);
  }

  public static boolean isName(String archiver) {
    return archiver.matches("[A-Za-z0-9-]{1,64}");
  }
}
