package com.rubicell.testkit;

import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Starts the second verifier, in {@code verifiers/python}. */
public final class PythonVerifier {
  public static final Path DIRECTORY =
      Path.of(System.getProperty("rubicell.root", ".."), "verifiers", "python");
  public static final String SKIP_REASON = "python3 or openssl is not on PATH";

  private PythonVerifier() {}

  public static boolean isAvailable() {
    return ExternalPrograms.isInstalled("python3") && ExternalPrograms.isInstalled("openssl");
  }

  /** Returns the statement digests that either verifier printed, sorted. */
  public static List<String> parseDigests(String output) {
    return Pattern.compile("sha256 ([0-9a-f]{64})")
        .matcher(output)
        .results()
        .map(match -> match.group(1))
        .sorted()
        .toList();
  }

  /** Returns the command with the string form of each argument. */
  public static ProcessBuilder createProcess(Object... arguments) {
    return new ProcessBuilder(
        Stream.concat(Stream.of("python3", DIRECTORY.resolve("verify.py")), Stream.of(arguments))
            .map(Object::toString)
            .toList());
  }
}
