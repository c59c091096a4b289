package com.rubicell.settler;

import com.rubicell.attestation.StatementClaim;
import com.rubicell.model.statement.StatementSummary;
import com.rubicell.protocol.Digest;
import com.rubicell.settlement.statement.Statement;
import com.rubicell.settler.archive.StoredFile;
import com.rubicell.verifier.replay.SettledStatement;
import com.rubicell.verifier.replay.StoreSettlement;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Computes and publishes revisions. Used by the one thread that owns {@code settlement}. */
record RevisionPublisher(
    Path storeDirectory,
    StoreSettlement settlement,
    Publisher publisher,
    JournalWriter journalWriter) {
  /** The result completes when the revision is published and its digest is journaled. */
  CompletableFuture<Long> publishRevision(long sealNumber, long period) throws IOException {
    SettledStatement settled = settlement.settlePeriod(sealNumber, period);
    StatementClaim claim = settled.claim();
    Statement statement = settled.statement();
    var summary =
        new StatementSummary(
            period,
            claim.revision(),
            sealNumber,
            claim.statementDigest().toHex(),
            statement.periodStart(),
            statement.settlementDate(),
            statement.settlementPeriod(),
            Long.toString(statement.netPence()),
            statement.readings().counted(),
            statement.readings().expected(),
            List.of());
    return publisher
        .publishStatement(claim, describeFiles(settled.files().stream(), Map.of()), summary)
        .thenCompose(_ -> journalWriter.appendDigest(claim));
  }

  /** Hashes the files that {@code digestByPath} lacks. */
  List<StoredFile> describeFiles(Stream<String> paths, Map<String, Digest> digestByPath) {
    return paths.parallel().map(path -> describeFile(path, digestByPath.get(path))).toList();
  }

  private StoredFile describeFile(String path, @Nullable Digest digest) {
    Path file = storeDirectory.resolve(path);
    try {
      return digest == null
          ? StoredFile.describeStream(path, Files.newInputStream(file))
          : new StoredFile(path, Files.size(file), digest.toHex());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
