package com.rubicell.model.dispatch;

/**
 * Checks of field values. Each throws an {@link IllegalArgumentException} that names field and
 * value.
 */
public final class Fields {
  private static final int MAX_IDENTIFIER_LENGTH = 64;

  private Fields() {}

  public static void requireRange(String fieldName, long value, long minimum, long maximum) {
    if (value < minimum || value > maximum) {
      throw new IllegalArgumentException(
          fieldName + " must be from " + minimum + " to " + maximum + ", but was " + value);
    }
  }

  public static void requireEqual(String fieldName, long value, long expectedValue) {
    if (value != expectedValue) {
      throw new IllegalArgumentException(
          fieldName + " must be " + expectedValue + ", but was " + value);
    }
  }

  /** Matches {@code [A-Za-z0-9_-]{1,64}}. A loop, because replay checks millions of ids. */
  public static boolean isIdentifier(String value) {
    boolean isValid = !value.isEmpty() && value.length() <= MAX_IDENTIFIER_LENGTH;
    for (int i = 0; isValid && i < value.length(); i++) {
      char character = value.charAt(i);
      isValid =
          (character >= 'a' && character <= 'z')
              || (character >= '0' && character <= '9')
              || (character >= 'A' && character <= 'Z')
              || character == '_'
              || character == '-';
    }
    return isValid;
  }

  public static void requireIdentifier(String fieldName, String value) {
    if (!isIdentifier(value)) {
      throw new IllegalArgumentException(
          fieldName + " must match [A-Za-z0-9_-]{1,64}, but was '" + abbreviateText(value) + "'");
    }
  }

  public static void requireIdentifierOrEmpty(String fieldName, String value) {
    if (!value.isEmpty()) {
      requireIdentifier(fieldName, value);
    }
  }

  /** Keeps text from a journal from adding lines or escape sequences to a terminal. */
  public static String removeControlCharacters(String text) {
    return text.replaceAll("\\p{Cc}", "?");
  }

  /** Shortens a value for use in an error message. */
  public static String abbreviateText(String text) {
    return text.length() <= 80 ? text : text.substring(0, 80) + "...";
  }
}
