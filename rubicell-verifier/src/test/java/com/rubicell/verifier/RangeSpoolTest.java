package com.rubicell.verifier;

import static com.rubicell.vectors.WorkedExamples.PERIOD;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.journal.Entry;
import com.rubicell.journal.JournalIds;
import com.rubicell.model.dispatch.Seal;
import com.rubicell.protocol.Digest;
import com.rubicell.settlement.Ruleset;
import com.rubicell.vectors.SyntheticJournals;
import com.rubicell.vectors.WorkedExamples;
import com.rubicell.verifier.bundle.SealFiles;
import com.rubicell.verifier.store.RangeSpool;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RangeSpoolTest {
  private final Random random = new Random(1);

  /** Entries follow each cut, and the first range is longer than the hasher's state interval. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void hashesTheFilesOfARangeAsItsEntriesArrive(boolean hasBacklog, @TempDir Path store)
      throws IOException {
    var entries = new ArrayList<Entry>();
    SyntheticJournals journals =
        WorkedExamples.startJournals(Ruleset.createDefault(4, 60), entries::add);
    var spool = new RangeSpool(store, 0, List.of());
    var ranges = new ArrayList<RangeSpool.SealedRange>();
    for (int offset = 0; offset < 3; offset++) {
      appendPayloads(journals, offset == 0 ? 12 : 1);
      Seal seal = journals.cutJournals(PERIOD + offset, false);
      appendPayloads(journals, 3);
      journals.appendEntry(seal);
      for (Entry entry : entries) {
        spool.appendEntry(entry);
      }
      entries.clear();
      if (!hasBacklog || offset == 2) {
        for (Optional<RangeSpool.SealedRange> range = spool.completeNextSeal();
            range.isPresent();
            range = spool.completeNextSeal()) {
          ranges.add(range.get());
        }
      }
    }

    assertEquals(3, ranges.size());
    for (RangeSpool.SealedRange range : hasBacklog ? ranges.subList(0, 1) : ranges) {
      String path =
          SealFiles.getPayloadsPath(range.seal().number(), JournalIds.forShard(0), PERIOD);
      assertTrue(range.digestByPath().containsKey(path), path);
    }
    for (RangeSpool.SealedRange range : ranges) {
      for (Map.Entry<String, Digest> file : range.digestByPath().entrySet()) {
        assertEquals(
            Digest.compute(Files.readAllBytes(store.resolve(file.getKey()))), file.getValue());
      }
    }
  }

  private void appendPayloads(SyntheticJournals journals, int entryCount) {
    for (int index = 0; index < entryCount; index++) {
      byte[] payload = new byte[400_000];
      random.nextBytes(payload);
      journals.appendReadings(0, PERIOD, payload);
    }
  }
}
