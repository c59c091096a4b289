package com.rubicell.model.dispatch;

import java.util.regex.Pattern;

/**
 * Revokes the certificate with a serial number, in lower-case hexadecimal without leading zeros.
 */
public record Revocation(String caller, String serialNumber)
    implements DispatchEntry, RevocationEntry {
  private static final Pattern SERIAL_NUMBER = Pattern.compile("[1-9a-f][0-9a-f]{0,39}");

  public Revocation {
    if (!SERIAL_NUMBER.matcher(serialNumber).matches()) {
      throw new IllegalArgumentException(
          "serial_number must match "
              + SERIAL_NUMBER
              + ", but was '"
              + Fields.abbreviateText(serialNumber)
              + "'");
    }
  }

  @Override
  public String getKey() {
    return serialNumber;
  }
}
