package com.rubicell.transport;

import java.util.Map;

/** Serves an administrator's {@code PUT /resume} on the node thread. */
@FunctionalInterface
public interface ResumeHandler {
  /** Returns the fields of the JSON answer. */
  Map<String, Object> handleResume(String caller, String reason);
}
