package com.rubicell.loadtest.check;

import java.nio.file.Path;
import java.util.Optional;

/**
 * A statement that an auditor downloaded after the run.
 *
 * @param previousDigest the digest of the previous revision; empty for revision 0
 * @param batteryTotalsFile the statement's per-battery CSV
 * @param verificationError the reason that the verifier rejected the bundle, if it did
 */
public record PublishedStatement(
    long period,
    int revision,
    String digest,
    String previousDigest,
    String rulesetDigest,
    Path batteryTotalsFile,
    Optional<String> verificationError) {

  String getLabel() {
    return "period " + period + " revision " + revision;
  }
}
