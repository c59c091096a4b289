package com.rubicell.model.battery;

import java.util.Locale;

/** The two encodings of the battery protocol. Both carry the same records. */
public enum PayloadFormat {
  BINARY,
  JSON;

  public String getLabel() {
    return name().toLowerCase(Locale.ROOT);
  }

  FieldWriter createWriter() {
    return this == BINARY ? new BinaryFieldWriter() : new JsonFieldWriter();
  }

  FieldReader createReader(byte[] bytes, int offset, int length) {
    return this == BINARY
        ? new BinaryFieldReader(bytes, offset, length)
        : new JsonFieldReader(bytes, offset, length);
  }
}
