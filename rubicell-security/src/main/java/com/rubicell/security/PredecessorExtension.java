package com.rubicell.security;

import java.io.IOException;
import java.security.cert.X509Certificate;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.bouncycastle.asn1.ASN1Sequence;
import org.bouncycastle.asn1.ASN1UTF8String;
import org.bouncycastle.asn1.DERSequence;
import org.bouncycastle.asn1.DERSet;
import org.bouncycastle.asn1.DERUTF8String;
import org.bouncycastle.asn1.x500.style.BCStyle;
import org.bouncycastle.asn1.x509.Attribute;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;

/**
 * Names a renewal's latest predecessors by the low 32 bits of their serial numbers, which tell them
 * from other renewals of the same certificate. They are a {@code description} among the subject
 * directory attributes, in hexadecimal.
 */
public final class PredecessorExtension {
  /** Yearly renewals for a battery's life, in a certificate of bounded size. */
  private static final int MAX_PREDECESSOR_COUNT = 16;

  private PredecessorExtension() {}

  public static String formatSuffixes(List<Integer> suffixes) {
    return suffixes.stream()
        .map(suffix -> HexFormat.of().toHexDigits(suffix.intValue()))
        .collect(Collectors.joining(" "));
  }

  public static List<Integer> parseSuffixes(String text) {
    return Arrays.stream(text.split(" ")).map(HexFormat::fromHexDigits).toList();
  }

  static Extension createExtension(CertificateSummary predecessor) throws IOException {
    String text =
        formatSuffixes(
            Stream.concat(
                    Stream.of(predecessor.serialNumber().intValue()),
                    predecessor.predecessorSuffixes().stream())
                .limit(MAX_PREDECESSOR_COUNT)
                .toList());
    return Extension.create(
        Extension.subjectDirectoryAttributes,
        false,
        new DERSequence(new Attribute(BCStyle.DESCRIPTION, new DERSet(new DERUTF8String(text)))));
  }

  /** Returns the suffixes, newest first, or none for a certificate without the extension. */
  static List<Integer> readSuffixes(X509Certificate certificate) {
    byte[] extension = certificate.getExtensionValue(Extension.subjectDirectoryAttributes.getId());
    if (extension == null) {
      return List.of();
    }
    try {
      var attribute =
          Attribute.getInstance(
              ASN1Sequence.getInstance(JcaX509ExtensionUtils.parseExtensionValue(extension))
                  .getObjectAt(0));
      String text = ASN1UTF8String.getInstance(attribute.getAttributeValues()[0]).getString();
      return parseSuffixes(text);
    } catch (IOException | IllegalArgumentException | IndexOutOfBoundsException e) {
      throw new IllegalArgumentException(
          "the certificate has invalid subjectDirectoryAttributes", e);
    }
  }
}
