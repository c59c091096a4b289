package com.rubicell.testkit;

import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;

/** Finds the programs without which some tests skip themselves. */
public final class ExternalPrograms {
  private ExternalPrograms() {}

  public static boolean isInstalled(String programName) {
    return findProgram(programName).isPresent();
  }

  public static Optional<Path> findProgram(String programName) {
    return listPrograms(programName).stream().findFirst();
  }

  static List<Path> listPrograms(String programName) {
    return Pattern.compile(File.pathSeparator)
        .splitAsStream(System.getenv().getOrDefault("PATH", ""))
        .map(directory -> Path.of(directory, programName))
        .filter(Files::isExecutable)
        .toList();
  }
}
