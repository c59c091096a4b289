package com.rubicell.verifier.replay;

import com.rubicell.protocol.RecordCodec;
import com.rubicell.verifier.bundle.SealFiles;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;

/**
 * Computes derived files with the bytes that format version 1 gave them. A manifest fixes each
 * file's digest, so only those bytes can replace a lost file of that age.
 */
public final class Version1Files {
  private final StoreSettlement settlement;
  private final JournalSource source;
  private final StoreWriter writer;

  Version1Files(StoreSettlement settlement, JournalSource source, StoreWriter writer) {
    this.settlement = settlement;
    this.source = source;
    this.writer = writer;
  }

  /** Writes a seal's schedule and its registry file, which is never merged. Returns the paths. */
  public List<String> writeSealFiles(long sealNumber) throws IOException {
    SealedRanges ranges = source.readSeal(sealNumber);
    DispatchReplay.Result dispatch =
        DispatchReplay.finishRange(
            source,
            ranges,
            source
                .getWorkers()
                .startTask(() -> DispatchReplay.startAfter(source, ranges.previousSeal())),
            0);
    RevisionSchedule previous = settlement.readSchedule(sealNumber - 1);
    var registrySeals = new ArrayList<>(previous.registrySeals());
    var paths = new ArrayList<String>();
    if (!dispatch.registryEntries().isEmpty()) {
      registrySeals.add(sealNumber);
      paths.add(
          writer.writeEntries(
              SealFiles.getRegistryPath(sealNumber), List.of(), dispatch.registryEntries()));
    }
    paths.add(
        writer.writeFile(
            SealFiles.getPath(sealNumber, StoreSettlement.SCHEDULE_FILE),
            previous.applySeal(ranges, dispatch, registrySeals).encodeVersion1()));
    return paths;
  }

  /** Writes a revision whole, even if it is a correction. Returns the paths. */
  public List<String> writeRevisionFiles(long sealNumber, long period) throws IOException {
    StoreSettlement.Computation computation = settlement.computeRevision(sealNumber, period);
    var whole =
        (StoredRevision.Whole)
            StoreSettlement.describeRevision(computation, /* forcesWhole= */ true);
    var contentByFileName = new TreeMap<>(computation.result().revision().getContentByFileName());
    contentByFileName.put(
        RevisionHistory.FILE_NAME,
        RecordCodec.of(StoredRevision.Version1.class)
            .encode(
                new StoredRevision.Version1(
                    whole.firstSeal(),
                    whole.closingSeal(),
                    whole.inputPaths(),
                    whole.finalPaths())));
    var paths = new ArrayList<String>();
    for (var file : contentByFileName.entrySet()) {
      paths.add(
          writer.writeFile(
              SealFiles.getRevisionPath(sealNumber, period, file.getKey()), file.getValue()));
    }
    return paths;
  }
}
