package dev.escrow.server.security;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.Objects.requireNonNullElse;

import java.math.BigInteger;
import java.security.AlgorithmParameters;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyPair;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.interfaces.ECKey;
import java.security.interfaces.RSAPrivateKey;
import java.security.spec.ECGenParameterSpec;
import java.security.spec.ECParameterSpec;
import java.security.spec.ECPrivateKeySpec;
import java.security.spec.X509EncodedKeySpec;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.crypto.KDF;
import javax.crypto.spec.HKDFParameterSpec;
import org.bouncycastle.asn1.ASN1ObjectIdentifier;
import org.bouncycastle.asn1.x509.SubjectPublicKeyInfo;
import org.bouncycastle.crypto.ec.CustomNamedCurves;

/**
 * The keys with which nodes do ECDH. A node with an ECDSA key uses that key. RSA has no such
 * agreement, so a node with an RSA key derives a P-256 pair from it, and the list of certificates
 * has a line of text with the public half.
 */
final class AgreementKeys {
  static final String CURVE = "secp256r1";
  private static final byte[] PURPOSE = "escrow agreement key 1".getBytes(US_ASCII);

  /** 128 bits more than the curve's order has, so that the remainder has no usable bias. */
  private static final int SEED_BYTES = 48;

  private static final Pattern LINE =
      Pattern.compile("(?m)^Agreement-Key: (\\S+) ((?:[0-9a-f]{2}){1,200})");

  private AgreementKeys() {}

  static PrivateKey of(PrivateKey nodeKey) throws GeneralSecurityException {
    return nodeKey instanceof RSAPrivateKey rsa ? derive(rsa).getPrivate() : nodeKey;
  }

  /** Whether two agreement keys are on the same curve. */
  static boolean fit(PrivateKey own, PublicKey peer) {
    return own instanceof ECKey ours
        && peer instanceof ECKey theirs
        && ours.getParams().getCurve().equals(theirs.getParams().getCurve());
  }

  /** The curve of the agreement key that goes with a node's key. */
  static String curveOf(PublicKey nodeKey) {
    if (!(nodeKey instanceof ECKey)) {
      return CURVE;
    }
    var algorithm = SubjectPublicKeyInfo.getInstance(nodeKey.getEncoded()).getAlgorithm();
    var id = ASN1ObjectIdentifier.getInstance(algorithm.getParameters());
    return requireNonNullElse(CustomNamedCurves.getName(id), id.getId());
  }

  static KeyPair derive(RSAPrivateKey nodeKey) throws GeneralSecurityException {
    var parameters = AlgorithmParameters.getInstance("EC");
    parameters.init(new ECGenParameterSpec(CURVE));
    ECParameterSpec curve = parameters.getParameterSpec(ECParameterSpec.class);
    var input = HKDFParameterSpec.ofExtract().addIKM(nodeKey.getPrivateExponent().toByteArray());
    byte[] seed = KDF.getInstance("HKDF-SHA256").deriveData(input.thenExpand(PURPOSE, SEED_BYTES));
    BigInteger scalar =
        new BigInteger(1, seed).mod(curve.getOrder().subtract(BigInteger.ONE)).add(BigInteger.ONE);
    PrivateKey key =
        KeyFactory.getInstance("EC").generatePrivate(new ECPrivateKeySpec(scalar, curve));
    return new KeyPair(PublicHalf.of(key), key);
  }

  static String line(String uri, PublicKey key) {
    return "Agreement-Key: " + uri + " " + HexFormat.of().formatHex(key.getEncoded()) + "\n";
  }

  /** The keys in the {@link #line}s of a list, by the URIs of their nodes. */
  static Map<String, PublicKey> in(byte[] list) throws GeneralSecurityException {
    Map<String, PublicKey> keys = new HashMap<>();
    for (Matcher line = LINE.matcher(new String(list, US_ASCII)); line.find(); ) {
      var encoded = new X509EncodedKeySpec(HexFormat.of().parseHex(line.group(2)));
      keys.put(line.group(1), KeyFactory.getInstance("EC").generatePublic(encoded));
    }
    return keys;
  }
}
