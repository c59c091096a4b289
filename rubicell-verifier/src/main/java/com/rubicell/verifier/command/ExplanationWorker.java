package com.rubicell.verifier.command;

import com.rubicell.verifier.Preloader;
import com.rubicell.verifier.bundle.VerificationException;
import com.rubicell.verifier.replay.BundleReplay;
import com.rubicell.verifier.replay.RegistryCache;
import com.rubicell.verifier.replay.ReplayedBundle;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * The console's child process, which keeps the replay of the last bundle that it explained.
 *
 * <p>Each input line is {@code bundle,region,instruction,battery}, of which any id may be empty. A
 * bundle name always has the same content. The answer is the line {@link #SUCCESS} after the CSV is
 * written, or else an error message. The process ends with its input.
 */
public final class ExplanationWorker {
  private static final String SUCCESS = "OK";
  private static final String UNKNOWN_ID_PREFIX = "UNKNOWN ";

  private final Path bundlesDirectory;
  private final RegistryCache registryCache = new RegistryCache();
  private @Nullable OpenBundle openBundle;

  private record OpenBundle(String name, BundleReplay replay, ReplayedBundle result) {}

  private ExplanationWorker(Path bundlesDirectory) {
    this.bundlesDirectory = bundlesDirectory;
  }

  /** The arguments are the parent directory of the bundles, and the CSV file. */
  public static void main(String[] arguments) throws IOException {
    Preloader.startPreloading();
    var worker = new ExplanationWorker(Path.of(arguments[0]));
    try {
      for (String query = IO.readln(); query != null; query = IO.readln()) {
        String[] fields = query.split(",", -1);
        IO.println(answerQuery(worker.loadBundle(fields[0]), fields, Path.of(arguments[1])));
      }
    } catch (VerificationException e) {
      IO.println("FAILED: " + e.getMessage());
    }
  }

  private OpenBundle loadBundle(String name) {
    if (openBundle == null || !openBundle.name().equals(name)) {
      openBundle = null; // The heap need not hold two replays.
      var replay =
          new BundleReplay(
              bundlesDirectory.resolve(name), Verification.getDefaultThreadCount(), registryCache);
      openBundle = new OpenBundle(name, replay, replay.replayStatement());
    }
    return openBundle;
  }

  private static String answerQuery(OpenBundle bundle, String[] fields, Path outputFile)
      throws IOException {
    StatementExplanation explanation;
    try {
      explanation =
          new StatementExplanation(
              bundle.replay(),
              bundle.result(),
              parseId(fields[1]),
              parseId(fields[2]),
              parseId(fields[3]));
    } catch (IllegalArgumentException e) {
      return UNKNOWN_ID_PREFIX + e.getMessage();
    }
    try (var output = new PrintWriter(Files.newBufferedWriter(outputFile))) {
      explanation.createTable().printCsv(output);
      return output.checkError() ? "FAILED: cannot write " + outputFile : SUCCESS;
    }
  }

  private static @Nullable String parseId(String text) {
    return text.isEmpty() ? null : text;
  }
}
