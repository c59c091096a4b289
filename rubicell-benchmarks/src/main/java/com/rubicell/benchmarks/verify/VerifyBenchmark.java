package com.rubicell.benchmarks.verify;

import com.rubicell.journal.EntryHeader;
import com.rubicell.model.reading.ReadingBatch;
import com.rubicell.settlement.statement.Statement;
import com.rubicell.verifier.replay.BundleReplay;
import com.rubicell.verifier.replay.ReplayedBundle;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.duckdb.DuckDBAppender;
import org.duckdb.DuckDBConnection;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/**
 * Compares a bundle with the same readings in Parquet with zstd, and a whole {@code rubicell
 * verify} process with a warm DuckDB that only sums them and looks for duplicates. Run it on Linux
 * from the root of the source tree, under {@code taskset} to choose the cores.
 */
@Command(name = "verify-benchmark", mixinStandardHelpOptions = true, showDefaultValues = true)
@SuppressWarnings("NullAway.Init")
public final class VerifyBenchmark implements Callable<Integer> {
  private static final double CLOCK_TICKS_PER_SECOND = 100;
  private static final List<String> SORT_ORDERS =
      List.of("", "battery, second_offset", "second_offset, battery");

  @Parameters(index = "0", paramLabel = "BUNDLE")
  private Path bundleDirectory;

  @Parameters(
      index = "1",
      paramLabel = "OUTPUT_DIRECTORY",
      description = "For the Parquet files. A later run reuses them.")
  private Path outputDirectory;

  @Option(names = "--trust", required = true)
  private Path trustFile;

  @Option(names = "--repeats")
  private int repeatCount = 3;

  private long meteringBytes;

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new VerifyBenchmark()).execute(arguments));
  }

  @Override
  public Integer call() throws Exception {
    var replay = new BundleReplay(bundleDirectory, Runtime.getRuntime().availableProcessors());
    ReplayedBundle bundle = replay.replayStatement();
    Statement statement = bundle.statement();
    Files.createDirectories(outputDirectory);
    try (var database = (DuckDBConnection) DriverManager.getConnection("jdbc:duckdb:")) {
      executeSql(database, "SET threads = " + Runtime.getRuntime().availableProcessors());
      executeSql(database, "SET temp_directory = " + quotePath(outputDirectory.resolve("temp")));
      if (listParquetFiles().size() < 2 * SORT_ORDERS.size()) {
        compareSizes(database, bundle);
      }
      List<Path> parquetFiles = listParquetFiles();
      for (int repeat = 0; repeat < repeatCount; repeat++) {
        measureTask("rubicell verify", this::verifyBundle);
        for (Path file : parquetFiles) {
          measureTask("DuckDB " + file.getFileName(), () -> checkTotals(database, file, statement));
        }
      }
    }
    return 0;
  }

  private List<Path> listParquetFiles() throws IOException {
    try (Stream<Path> files = Files.list(outputDirectory)) {
      return files.filter(file -> file.toString().endsWith(".parquet")).sorted().toList();
    }
  }

  private void compareSizes(DuckDBConnection database, ReplayedBundle bundle)
      throws SQLException, IOException {
    Statement statement = bundle.statement();
    executeSql(
        database,
        "CREATE TABLE readings (battery INTEGER, second_offset SMALLINT, energy INTEGER, instruction BIGINT)");
    try (DuckDBAppender appender = database.createAppender("readings")) {
      // One thread keeps the journal order.
      new BundleReplay(bundleDirectory, 1)
          .selectReadings(
              bundle,
              _ -> true,
              (header, batch) -> {
                appendBatch(appender, header, batch);
                return List.of(EntryHeader.BYTES + header.payloadLength());
              },
              entryBytes -> meteringBytes += entryBytes);
    }
    printSize("metering entries with headers", meteringBytes, statement);
    try (Stream<Path> files = Files.walk(bundleDirectory)) {
      printSize(
          "whole bundle",
          files.filter(Files::isRegularFile).mapToLong(file -> file.toFile().length()).sum(),
          statement);
    }
    writeParquetFiles(database, statement);
    executeSql(database, "DROP TABLE readings");
  }

  private void appendBatch(DuckDBAppender appender, EntryHeader header, ReadingBatch batch) {

    try {
      for (int group = 0; group < batch.getGroupCount(); group++) {
        for (int i = batch.getGroupStart(group); i < batch.getGroupEnd(group); i++) {
          appender
              .beginRow()
              .append(batch.getBatteryIndexes()[i])
              .append((short) batch.getSecondOffsets()[i])
              .append(batch.getEnergyJoules()[i])
              .append(batch.getInstructionIndex(group))
              .endRow();
        }
      }
    } catch (SQLException e) {
      throw new IllegalStateException("cannot append entry " + header.index(), e);
    }
  }

  private void writeParquetFiles(DuckDBConnection database, Statement statement)
      throws SQLException, IOException {

    for (String order : SORT_ORDERS) {
      // Version 2 adds delta encoding, and version 1 is DuckDB's default.
      for (String version : List.of("V1", "V2")) {
        String orderName = order.isEmpty() ? "arrival" : order.substring(0, order.indexOf(','));
        Path file = outputDirectory.resolve("by-" + orderName + "-" + version + ".parquet");
        executeSql(
            database,
            "COPY (FROM readings"
                + (order.isEmpty() ? "" : " ORDER BY " + order)
                + ") TO "
                + quotePath(file)
                + " (FORMAT parquet, COMPRESSION zstd, PARQUET_VERSION "
                + version
                + ")");
        printSize(file.getFileName().toString(), Files.size(file), statement);
      }
    }
  }

  /**
   * Finds duplicates with a bitmap for each battery, as the verifier does, and not with DISTINCT.
   */
  private static boolean checkTotals(DuckDBConnection database, Path file, Statement statement)
      throws SQLException {
    try (var query = database.createStatement();
        ResultSet totals =
            query.executeQuery(
                "SELECT sum(joules), sum(row_count), sum(distinct_count) FROM (SELECT sum(energy) AS joules,"
                    + " count(*) AS row_count, bit_count(bitstring_agg(second_offset, 0, "
                    + (statement.periodSeconds() - 1)
                    + ")) AS distinct_count FROM "
                    + quotePath(file)
                    + " GROUP BY battery)")) {
      return totals.next()
          && totals.getLong(1) == statement.energy().meteredJ()
          && totals.getLong(2) == totals.getLong(3)
          && totals.getLong(3) == statement.readings().counted();
    }
  }

  private boolean verifyBundle() throws IOException, InterruptedException {
    return new ProcessBuilder(
                "bin/rubicell",
                "verify",
                bundleDirectory.toString(),
                "--trust",
                trustFile.toString())
            .inheritIO()
            .redirectOutput(ProcessBuilder.Redirect.DISCARD)
            .start()
            .waitFor()
        == 0;
  }

  private static void measureTask(String name, Callable<Boolean> task) throws Exception {
    long startTicks = readCpuTicks();
    long startNanos = System.nanoTime();
    if (!task.call()) {
      throw new IllegalStateException(name + " disagrees with the statement");
    }
    System.out.printf(
        Locale.ROOT,
        "%-40s %6.2f s %7.2f core-s%n",
        name,
        (System.nanoTime() - startNanos) / 1e9,
        (readCpuTicks() - startTicks) / CLOCK_TICKS_PER_SECOND);
  }

  /** Sums fields 14 to 17 of proc_pid_stat(5): this process and its finished children. */
  private static long readCpuTicks() throws IOException {
    return Stream.of(Files.readString(Path.of("/proc/self/stat")).split(" ", -1))
        .skip(13)
        .limit(4)
        .mapToLong(Long::parseLong)
        .sum();
  }

  private static void printSize(String name, long sizeBytes, Statement statement) {
    System.out.printf(
        Locale.ROOT,
        "%-40s %6.3f bytes a reading%n",
        name,
        (double) sizeBytes / statement.readings().counted());
  }

  private static void executeSql(DuckDBConnection database, String sql) throws SQLException {
    try (var command = database.createStatement()) {
      command.execute(sql);
    }
  }

  private static String quotePath(Path path) {
    return "'" + path.toString().replace("'", "''") + "'";
  }
}
