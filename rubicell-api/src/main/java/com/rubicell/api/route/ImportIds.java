package com.rubicell.api.route;

import com.rubicell.api.ApiRequest;
import com.rubicell.model.dispatch.Fields;
import com.rubicell.protocol.Digest;
import java.nio.charset.StandardCharsets;
import java.security.SecureRandom;
import java.util.Optional;

/** Derives the id under which the dispatch journal keeps the results of a file's import. */
final class ImportIds {
  private static final SecureRandom RANDOM = new SecureRandom();

  private ImportIds() {}

  static Optional<String> findCallerImportId(ApiRequest request) {
    Optional<String> callerImportId = request.findParameter("import_id");
    callerImportId.ifPresent(id -> Fields.requireIdentifier("import_id", id));
    return callerImportId;
  }

  /**
   * Only the same request of the same caller may get a stored result. This hashes the body, so call
   * it on a worker thread.
   *
   * @param options whatever else distinguishes two requests
   */
  static long computeImportId(
      ApiRequest request, Optional<String> callerImportId, String... options) {
    if (callerImportId.isEmpty()) {
      return RANDOM.nextLong();
    }
    String identity =
        String.join(
            "\n",
            request.getCaller().toString(),
            callerImportId.get(),
            String.join("\n", options),
            Digest.compute(request.getBody()).toHex());
    return Digest.compute(identity.getBytes(StandardCharsets.UTF_8)).word0();
  }
}
