package dev.escrow.server.security;

import java.security.GeneralSecurityException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;

/** When a certificate ceases to be trusted: at the first end on the best way to its root. */
final class ChainExpiry {
  private ChainExpiry() {}

  static Instant of(List<X509Certificate> chain, List<X509Certificate> authorities) {
    return of(chain.getFirst(), chain, authorities);
  }

  private static Instant of(
      X509Certificate link, List<X509Certificate> chain, List<X509Certificate> authorities) {
    Instant end = link.getNotAfter().toInstant();
    if (hasSigned(link, link)) {
      return end;
    }
    // A verifier looks in the chain only for an issuer that it does not have itself.
    boolean isKnown = authorities.stream().anyMatch(each -> hasSigned(each, link));
    return (isKnown ? authorities : chain)
        .stream()
            .filter(each -> hasSigned(each, link))
            .map(issuer -> of(issuer, without(link, chain), without(link, authorities)))
            .max(Comparator.naturalOrder())
            .filter(end::isAfter)
            .orElse(end);
  }

  /** Two authorities may have signed each other. */
  private static List<X509Certificate> without(X509Certificate used, List<X509Certificate> all) {
    return all.stream().filter(each -> !each.equals(used)).toList();
  }

  /** The name is not enough, since an authority's successor may keep it. */
  private static boolean hasSigned(X509Certificate issuer, X509Certificate certificate) {
    try {
      certificate.verify(issuer.getPublicKey());
      return issuer.getSubjectX500Principal().equals(certificate.getIssuerX500Principal());
    } catch (GeneralSecurityException e) {
      return false;
    }
  }
}
