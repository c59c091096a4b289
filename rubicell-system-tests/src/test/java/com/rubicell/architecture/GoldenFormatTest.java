package com.rubicell.architecture;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;

import com.rubicell.protocol.FormatVersion;
import com.rubicell.protocol.MessageId;
import com.rubicell.protocol.RecordCodec;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Holds the layout of every message, entry and snapshot in each format version. A line of a golden
 * file has the bytes of one value and its description. docs/format-versions.md has the procedure.
 */
class GoldenFormatTest {
  private static final Path DIRECTORY = Path.of("src/test/resources/golden-formats");

  /** Names the golden files of messages that no link carries any more. Their ids are not reused. */
  private static final Path RETIRED_NAMES_FILE =
      Path.of("src/test/resources/retired-golden-formats.txt");

  /** Writes the missing files of the latest version. It changes no existing file. */
  private static final boolean ADDS_FILES = Boolean.getBoolean("golden.add");

  /** The file name of each stored record, by its class name without the package. */
  private static final Map<String, String> STORED_RECORDS =
      Map.of(
          "DispatchReplica$Snapshot",
          "dispatch-snapshot",
          "SealCoordinator$Snapshot",
          "seal-snapshot",
          "DispatchEvent",
          "dispatch-event",
          "MeteringStateMachine$Snapshot",
          "metering-snapshot",
          "PeriodIndex$Snapshot",
          "period-index",
          "ReplicaMetadata",
          "replica-metadata");

  private static final Map<String, Class<?>> TYPES_BY_FILE_NAME = findTypes();

  static List<Path> listGoldenFiles() throws Exception {
    if (ADDS_FILES) {
      for (var entry : TYPES_BY_FILE_NAME.entrySet()) {
        addFile(entry.getKey(), entry.getValue(), FormatVersion.LATEST);
      }
    }
    List<String> retiredNames = Files.readAllLines(RETIRED_NAMES_FILE);
    try (Stream<Path> paths = Files.walk(DIRECTORY)) {
      return paths
          .filter(Files::isRegularFile)
          .filter(file -> !retiredNames.contains(file.getFileName().toString()))
          .sorted()
          .toList();
    }
  }

  @ParameterizedTest
  @MethodSource("listGoldenFiles")
  void decodesAndEncodesTheGoldenBytes(Path file) throws Exception {
    Class<?> type = TYPES_BY_FILE_NAME.get(file.getFileName().toString());
    assertNotNull(type, "no type has the id of " + file);
    int version = Integer.parseInt(file.getParent().getFileName().toString());
    for (String line : Files.readAllLines(file)) {
      byte[] bytes = HexFormat.of().parseHex(line, 0, line.indexOf(' '));
      assertEquals(
          line,
          formatLine(type, RecordCodec.of(type, version).decode(bytes), version),
          file.toString());
    }
  }

  @Test
  void retiresOnlyTheFilesOfDeletedTypes() throws Exception {
    assertEquals(
        List.of(),
        Files.readAllLines(RETIRED_NAMES_FILE).stream()
            .filter(TYPES_BY_FILE_NAME::containsKey)
            .toList());
  }

  private static <T> String formatLine(Class<T> type, Object value, int version) throws Exception {
    return HexFormat.of().formatHex(RecordCodec.of(type, version).encode(type.cast(value)))
        + " "
        + new FormatSamples(version).describeValue(type, value, new HashSet<>());
  }

  private static void addFile(String fileName, Class<?> type, int version) throws Exception {
    Path file =
        Files.createDirectories(DIRECTORY.resolve(Integer.toString(version))).resolve(fileName);
    if (!Files.exists(file)) {
      List<String> lines = new ArrayList<>();
      for (Object sample : new FormatSamples(version).createSamples(type)) {
        lines.add(formatLine(type, sample, version));
      }
      Files.write(file, lines);
    }
  }

  private static Map<String, Class<?>> findTypes() {
    Map<String, Class<?>> types = new TreeMap<>();
    for (JavaClass type :
        new ClassFileImporter()
            .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
            .importPackages("com.rubicell")) {
      String storedName =
          STORED_RECORDS.get(type.getName().substring(type.getPackageName().length() + 1));
      if (storedName != null) {
        types.put(storedName + ".txt", type.reflect());
      } else if (type.isAnnotatedWith(MessageId.class)) {
        types.put(
            "message-" + type.getAnnotationOfType(MessageId.class).value() + ".txt",
            type.reflect());
      }
    }
    return types;
  }
}
