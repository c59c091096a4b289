package com.rubicell.transport;

import java.util.Map;
import java.util.function.UnaryOperator;

/** Serves an administrator's {@code PUT} request to a replica, on the node thread. */
@FunctionalInterface
public interface AdminCommand {
  /**
   * Returns the fields of the JSON answer.
   *
   * @param parameters returns a query parameter by name, or an empty string
   * @throws IllegalArgumentException if a parameter is invalid
   */
  Map<String, Object> runCommand(String caller, String reason, UnaryOperator<String> parameters);
}
