package com.rubicell.fuzz;

import com.rubicell.protocol.Digest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The entry points that Jazzer finds by name. See docs/fuzzing.md. */
public final class FuzzMain {
  private static @Nullable FuzzTarget target;

  private FuzzMain() {}

  /** {@code arguments} are the target's name, its corpus directory and a temporary directory. */
  public static void fuzzerInitialize(String[] arguments) throws IOException {
    target = createTarget(arguments[0], Files.createTempDirectory(Path.of(arguments[2]), "target"));
    for (byte[] seed : target.createSeeds()) {
      Files.write(Path.of(arguments[1], Digest.compute(seed).toHex()), seed);
    }
  }

  public static void fuzzerTestOneInput(byte[] input) throws IOException {
    Objects.requireNonNull(target).checkInput(input);
  }

  static FuzzTarget createTarget(String name, Path temporaryDirectory) throws IOException {
    return switch (name) {
      case "entries" -> new EntryTarget();
      case "columns" -> new ColumnTarget();
      case "messages" -> new MessageTarget();
      case "snapshots" -> new SnapshotTarget();
      case "mqtt" -> new MqttTarget();
      case "battery" -> new BatteryPayloadTarget();
      case "trust" -> new TrustTarget(temporaryDirectory);
      case "bundles" -> new BundleTarget(temporaryDirectory);
      case "journals" -> new JournalTarget(temporaryDirectory, false);
      case "verifiers" -> new JournalTarget(temporaryDirectory, true);
      default ->
          throw new IllegalArgumentException("unknown target " + name + "; see docs/fuzzing.md");
    };
  }
}
