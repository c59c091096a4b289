package com.rubicell.verifier.replay;

import com.rubicell.journal.EntryHeader;
import com.rubicell.journal.JournalIds;
import com.rubicell.model.dispatch.Seal;
import com.rubicell.protocol.Digest;
import com.rubicell.settlement.CarriedInputs;
import com.rubicell.settlement.CarriedState;
import com.rubicell.settlement.statement.JournalRange;
import com.rubicell.verifier.bundle.PayloadChunk;
import com.rubicell.verifier.bundle.SealFiles;
import com.rubicell.verifier.bundle.SealedFileReader;
import com.rubicell.verifier.bundle.VerificationException;
import java.util.ArrayList;
import java.util.List;

/**
 * The sealed journals as one replay reads them. It keeps the headers of one seal. Not thread-safe.
 */
final class JournalSource {
  private static final long SMALL_CHUNK_BYTES = 1 << 20;

  private final SealedFileReader reader;
  private final WorkerPool workers;
  private final SealEntries seals;
  private long cachedSealNumber;
  private List<List<EntryHeader>> cachedHeaders = List.of();

  JournalSource(SealedFileReader reader, WorkerPool workers, SealEntries seals) {
    this.seals = seals;
    this.reader = reader;
    this.workers = workers;
  }

  SealedFileReader getReader() {
    return reader;
  }

  WorkerPool getWorkers() {
    return workers;
  }

  SealedRanges readSeal(long sealNumber) {
    return SealedRanges.readSeal(seals, sealNumber);
  }

  /** Returns the headers by journal id, after checking the seal's period list against them. */
  List<List<EntryHeader>> readHeaders(SealedRanges sealedRanges) {
    if (cachedSealNumber != sealedRanges.seal().number()) {
      seals.requireOwnFile(sealedRanges.seal().number());
      List<List<EntryHeader>> headers =
          workers.mapInParallel(sealedRanges.ranges(), reader::readHeaders);
      sealedRanges.checkPeriodList(headers);
      cachedHeaders = headers;
      cachedSealNumber = sealedRanges.seal().number();
    }
    return cachedHeaders;
  }

  /** Divides the payloads above {@code afterIndex} into small chunks. */
  List<PayloadChunk> splitPayloads(
      SealedRanges sealedRanges, int journalId, long period, long afterIndex) {
    return reader.splitPayloads(
        sealedRanges.ranges().get(journalId),
        readHeaders(sealedRanges).get(journalId),
        period,
        SMALL_CHUNK_BYTES,
        afterIndex);
  }

  /** Divides the period's readings into small chunks. */
  List<PayloadChunk> splitReadingPayloads(SealedRanges sealedRanges, long period) {
    var chunks = new ArrayList<PayloadChunk>();
    for (int journal = JournalIds.forShard(0); journal < sealedRanges.ranges().size(); journal++) {
      chunks.addAll(splitPayloads(sealedRanges, journal, period, 0));
    }
    return chunks;
  }

  /** Divides the period's readings in the seals of {@code ranges} into small chunks. */
  List<PayloadChunk> splitReadingPayloads(List<JournalRange> ranges, long period) {
    var chunks = new ArrayList<PayloadChunk>();
    for (long sealNumber : ranges.stream().mapToLong(JournalRange::seal).distinct().toArray()) {
      chunks.addAll(splitReadingPayloads(readSeal(sealNumber), period));
    }
    return chunks;
  }

  /** Reads the state that a seal carries forward. */
  CarriedInputs readCarriedInputs(Seal seal) {
    String path = SealFiles.getCarriedStatePath(seal.number());
    CarriedInputs carried = reader.decodeFile(path, CarriedInputs::decode);
    // Nothing is treated as expired here, so the digest covers every input in the file.
    Digest digest = new CarriedState(carried).computeDigest(Long.MIN_VALUE);
    Digest expectedDigest = seal.carriedStateDigest();
    if (!digest.equals(expectedDigest)) {
      throw new VerificationException(
          path, "the carried state has digest " + digest + ", but the seal has " + expectedDigest);
    }
    return carried;
  }
}
