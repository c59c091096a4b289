package com.rubicell.testkit;

import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;

/** Finds the programs without which some tests skip themselves. */
public final class ExternalPrograms {
  private ExternalPrograms() {}

  public static boolean isInstalled(String programName) {
    return Pattern.compile(File.pathSeparator)
        .splitAsStream(System.getenv().getOrDefault("PATH", ""))
        .anyMatch(directory -> Files.isExecutable(Path.of(directory, programName)));
  }
}
