package com.rubicell.testkit;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;

/** Locates {@code examples/battery.py} and an interpreter that can run it. */
public final class ExampleBattery {
  public static final Path SCRIPT =
      Path.of(System.getProperty("rubicell.root", ".."), "examples", "battery.py");
  public static final String SKIP_REASON = "python3 with paho-mqtt is not installed";

  private ExampleBattery() {}

  /** Returns the first interpreter on PATH that has Paho. */
  public static Optional<String> findInterpreter() throws IOException, InterruptedException {
    for (Path python : ExternalPrograms.listPrograms("python3")) {
      var probe = new ProcessBuilder(python.toString(), "-c", "import paho.mqtt");
      if (probe.redirectError(ProcessBuilder.Redirect.DISCARD).start().waitFor() == 0) {
        return Optional.of(python.toString());
      }
    }
    return Optional.empty();
  }
}
