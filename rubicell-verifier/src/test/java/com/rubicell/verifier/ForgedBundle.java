package com.rubicell.verifier;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.rubicell.attestation.MerkleFrontier;
import com.rubicell.attestation.StatementClaim;
import com.rubicell.journal.Entry;
import com.rubicell.journal.EntryHeader;
import com.rubicell.journal.JournalIds;
import com.rubicell.model.dispatch.Seal;
import com.rubicell.protocol.Digest;
import com.rubicell.protocol.RecordCodec;
import com.rubicell.settlement.statement.Statement;
import com.rubicell.vectors.BundleSigner;
import com.rubicell.verifier.bundle.SealFiles;
import com.rubicell.verifier.bundle.SealedFileReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.stream.IntStream;

/** Edits a bundle as a dishonest quorum could: each edit is followed by valid signatures. */
record ForgedBundle(Path directory) {
  private static final ObjectMapper MAPPER = new ObjectMapper();

  /** Publishes the results of {@code source} as those of this bundle's journal ranges. */
  void copyResults(Path source) throws IOException {
    ObjectNode statement = readStatement(source);
    statement.setAll(readStatement(directory).retain("seal", "ranges", "range_hash"));
    if (statement.has("correction")) {
      statement
          .withObjectProperty("correction")
          .set(
              "previous_revision_digest",
              readStatement(directory).at("/correction/previous_revision_digest"));
    }
    copyFile(source, "batteries.csv");
    signStatement(statement);
  }

  void copyFile(Path source, String path) throws IOException {
    Files.copy(source.resolve(path), directory.resolve(path), StandardCopyOption.REPLACE_EXISTING);
  }

  Seal readSeal() throws IOException {
    return RecordCodec.of(Seal.class).decode(readSealEntry().payload());
  }

  void replaceSeal(long[] periods, Digest carriedStateDigest) throws IOException {
    Seal seal = readSeal();
    var forgedSeal =
        new Seal(
            seal.number(),
            seal.previousSealHash(),
            seal.firstClosedPeriod(),
            seal.lastClosedPeriod(),
            seal.cuts(),
            periods,
            seal.reviseAll(),
            carriedStateDigest);
    EntryHeader header = readSealEntry().header();
    Entry entry =
        Entry.create(
            header.journalId(),
            header.index(),
            header.term(),
            header.timeMillis(),
            header.type(),
            header.period(),
            forgedSeal.encode(),
            header.previousHash());
    Path file = directory.resolve(SealFiles.getSealPath(seal.number()));
    Files.write(file, entry.header().encode());
    Files.write(file, entry.payload(), StandardOpenOption.APPEND);
    ObjectNode statement = readStatement(directory);
    statement.withObjectProperty("seal").put("hash", entry.header().computeHash().toHex());
    signStatement(statement);
  }

  private Entry readSealEntry() throws IOException {
    long sealNumber = readStatement(directory).at("/seal/number").asLong();
    return new SealedFileReader(directory::resolve)
        .readEntries(SealFiles.getSealPath(sealNumber))
        .getLast();
  }

  private void signStatement(ObjectNode json) throws IOException {
    byte[] bytes = MAPPER.writeValueAsBytes(json);
    Files.write(directory.resolve(Statement.FILE_NAME), bytes);
    Statement statement = Statement.parse(bytes);
    var claim =
        new StatementClaim(
            statement.clusterId(),
            statement.period(),
            statement.revision(),
            statement.seal().number(),
            statement.seal().hash(),
            Digest.compute(bytes),
            statement.ruleset().digest(),
            statement.rangeHash());
    byte[] headers =
        Files.readAllBytes(
            directory.resolve(SealFiles.getHeadersPath(claim.sealNumber(), JournalIds.DISPATCH)));
    List<Digest> entryHashes =
        IntStream.range(0, headers.length / EntryHeader.BYTES)
            .mapToObj(
                offset -> Digest.compute(headers, offset * EntryHeader.BYTES, EntryHeader.BYTES))
            .toList();
    var frontier =
        MerkleFrontier.parse(Files.readString(directory.resolve(MerkleFrontier.FILE_NAME)));
    BundleSigner.signBundle(directory, claim, frontier, frontier.appendLeaves(entryHashes));
  }

  private static ObjectNode readStatement(Path bundleDirectory) throws IOException {
    return MAPPER.readValue(
        bundleDirectory.resolve(Statement.FILE_NAME).toFile(), ObjectNode.class);
  }
}
