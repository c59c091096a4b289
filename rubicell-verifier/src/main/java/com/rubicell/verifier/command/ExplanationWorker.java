package com.rubicell.verifier.command;

import com.rubicell.verifier.bundle.VerificationException;
import com.rubicell.verifier.replay.BundleReplay;
import com.rubicell.verifier.replay.ReplayedBundle;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * The console's child process, which replays a bundle once and then explains it repeatedly.
 *
 * <p>Each input line is {@code region,instruction,battery}, of which any may be empty. The answer
 * is the line {@link #SUCCESS} after the CSV is written, or else an error message. The process ends
 * with its input.
 */
public final class ExplanationWorker {
  private static final String SUCCESS = "OK";
  private static final String UNKNOWN_ID_PREFIX = "UNKNOWN ";

  private ExplanationWorker() {}

  /** The arguments are the bundle directory and the CSV file. */
  public static void main(String[] arguments) throws IOException {
    var replay = new BundleReplay(Path.of(arguments[0]), Verification.getDefaultThreadCount());
    try {
      ReplayedBundle bundle = replay.replayStatement();
      for (String query = IO.readln(); query != null; query = IO.readln()) {
        IO.println(answerQuery(replay, bundle, query.split(",", -1), Path.of(arguments[1])));
      }
    } catch (VerificationException e) {
      IO.println("FAILED: " + e.getMessage());
    }
  }

  private static String answerQuery(
      BundleReplay replay, ReplayedBundle bundle, String[] ids, Path outputFile)
      throws IOException {
    StatementExplanation explanation;
    try {
      explanation =
          new StatementExplanation(
              replay, bundle, parseId(ids[0]), parseId(ids[1]), parseId(ids[2]));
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
