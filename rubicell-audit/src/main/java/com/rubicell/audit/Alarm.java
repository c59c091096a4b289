package com.rubicell.audit;

import com.rubicell.model.dispatch.Fields;
import java.util.Locale;

/** A finding that needs a person. Its message is constant for as long as the finding holds. */
record Alarm(Kind kind, String message) {
  enum Kind {
    DIFFERENCE,
    FORK,
    RECEIPT,
    OVERDUE,
    BASELINE,
    CORRECTION,
    WITNESS;

    String getLabel() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  Alarm {
    // A server's text must not be able to add lines or escape sequences to the log.
    message = Fields.removeControlCharacters(message);
  }

  @Override
  public String toString() {
    return kind.getLabel() + ": " + message;
  }
}
