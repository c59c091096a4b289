package com.rubicell.cli;

import com.rubicell.security.CertificateAuthority;
import java.time.Duration;
import picocli.CommandLine.Option;

/** The option that sets how long a new certificate is valid. */
final class ValidityOption {
  @Option(
      names = "--days",
      paramLabel = "DAYS",
      description = "Validity (default: ${DEFAULT-VALUE}).")
  private long validityDays = CertificateAuthority.DEFAULT_VALIDITY.toDays();

  Duration getValidity() {
    if (validityDays < 1 || validityDays > 7300) {
      throw new IllegalArgumentException("--days must be from 1 to 7300, but was " + validityDays);
    }
    return Duration.ofDays(validityDays);
  }
}
