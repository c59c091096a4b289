package com.rubicell.fuzz;

import com.rubicell.attestation.TrustFile;
import com.rubicell.journal.Entry;
import com.rubicell.journal.EntryHeader;
import com.rubicell.model.dispatch.DispatchEntry;
import com.rubicell.model.dispatch.DispatchEntryType;
import com.rubicell.model.dispatch.Genesis;
import com.rubicell.model.dispatch.RulesetEntry;
import com.rubicell.model.dispatch.Seal;
import com.rubicell.model.dispatch.StatementDigest;
import com.rubicell.model.reading.ReadingBatch;
import com.rubicell.protocol.Digest;
import com.rubicell.protocol.RecordCodec;
import com.rubicell.settlement.Ruleset;
import com.rubicell.testkit.PythonVerifier;
import com.rubicell.vectors.BundleSigner;
import com.rubicell.vectors.SyntheticJournals;
import com.rubicell.vectors.SyntheticSettler;
import com.rubicell.vectors.UnsettledBundle;
import com.rubicell.verifier.BundleVerifier;
import com.rubicell.verifier.bundle.VerificationException;
import com.rubicell.verifier.replay.SettledStatement;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.apache.commons.io.FileUtils;

/**
 * Journals with mutated payloads and correct hashes, as a dishonest quorum could write them. The
 * settler must refuse them with a message, or publish bundles that verify.
 *
 * @param comparesVerifiers whether the Python verifier must reach the same result, which costs a
 *     process for each input
 */
record JournalTarget(Path directory, boolean comparesVerifiers) implements FuzzTarget {
  private static final int SEED_COUNT = 40;
  private static final int MAX_SEAL_COUNT = 2;
  private static final int MAX_SEED_STEP_COUNT = 12;

  /** The number of entries that the constructor of {@link SyntheticJournals} writes. */
  private static final int INITIAL_ENTRY_COUNT = 3;

  private record Script(Genesis genesis, byte[] ruleset, List<Step> steps) {}

  /** An entry. A seal's payload is ignored and computed. */
  private record Step(byte journalId, byte type, long timeMillis, long period, byte[] payload) {}

  @Override
  public List<byte[]> createSeeds() {
    return IntStream.rangeClosed(1, SEED_COUNT).mapToObj(JournalTarget::createSeed).toList();
  }

  @Override
  public boolean checkInput(byte[] input) throws IOException {
    var entries = new ArrayList<Entry>();
    try {
      writeJournals(RecordCodec.of(Script.class).decode(input), entries::add);
    } catch (RuntimeException _) {
      return false; // The generator cannot chain these entries. EntryTarget covers their decoding.
    }
    FileUtils.cleanDirectory(directory.toFile());
    Path trustFile = BundleSigner.writeTrustFile(directory);
    Path bundles = directory.resolve("bundles");
    var settler = new SyntheticSettler(directory.resolve("store"), 1);
    for (int index = 0; index < entries.size(); index++) {
      settler.appendEntry(entries.get(index));
      List<SettledStatement> statements;
      try {
        statements = settler.settleNewSeals();
      } catch (VerificationException e) {
        if (comparesVerifiers) {
          assertPythonRejects(entries.subList(0, index + 1), e);
        }
        return false;
      }
      for (SettledStatement statement : statements) {
        BundleVerifier.forTrustFile(trustFile, 1)
            .verifyBundle(settler.writeBundle(statement, bundles));
      }
    }
    if (comparesVerifiers) {
      String output = runPython(bundles);
      Inputs.assertEqual(output, true, output.contains("\nOK: "));
    }
    return true;
  }

  /** The last entry is the refused seal. Python must reject it for one of the closed periods. */
  private void assertPythonRejects(List<Entry> entries, VerificationException refusal)
      throws IOException {
    var seal = (Seal) DispatchEntry.decode(entries.getLast()).orElseThrow();
    for (int age = 0; age < seal.number(); age++) {
      Path bundle = directory.resolve("unsettled-" + age);
      UnsettledBundle.writeBundle(entries, seal.lastClosedPeriod() - age, bundle);
      String output = runPython(bundle);
      Inputs.assertEqual(output, true, output.startsWith("FAILED"));
      if (!output.contains("batteries.csv") && !output.contains("yields no revision")) {
        return;
      }
    }
    throw new AssertionError("only the Java verifier rejects the journals", refusal);
  }

  private String runPython(Path bundles) throws IOException {
    Process process =
        PythonVerifier.createProcess(bundles, "--trust", directory.resolve(TrustFile.FILE_NAME))
            .redirectErrorStream(true)
            .start();
    return new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
  }

  private static void writeJournals(Script script, Consumer<Entry> consumer) {
    Genesis genesis = script.genesis();
    var journals =
        new SyntheticJournals(
            new Genesis(
                BundleSigner.CLUSTER_ID,
                genesis.periodSeconds(),
                genesis.settlementStartSecond(),
                /* shardCount= */ 3),
            Ruleset.parse(script.ruleset()),
            consumer);
    int sealCount = 1;
    for (Step step : script.steps()) {
      journals.advanceTime(step.timeMillis());
      if (step.type() == ReadingBatch.ENTRY_TYPE) {
        journals.appendReadings(
            Math.floorMod(step.journalId() - 1, journals.getShardCount()),
            step.period(),
            step.payload());
      } else if (step.type() == DispatchEntryType.SEAL.getNumber()
          && sealCount++ < MAX_SEAL_COUNT) {
        journals.sealPeriods(journals.getNextOpenPeriod());
      } else {
        DispatchEntry.decode(
                Entry.create(0, 1, 1, 0, step.type(), step.period(), step.payload(), Digest.ZERO))
            // A statement digest is checked across bundles, and a mutated one never matches.
            .filter(payload -> !(payload instanceof StatementDigest))
            .ifPresentOrElse(
                journals::appendEntry, () -> journals.appendConsensusEntry(step.journalId()));
      }
    }
    journals.sealPeriods(journals.getNextOpenPeriod());
  }

  private static byte[] createSeed(int seed) {
    List<Entry> entries = Inputs.createEntries(seed);
    var steps = new ArrayList<Step>();
    int sealCount = 0;
    for (Entry entry :
        entries.subList(INITIAL_ENTRY_COUNT, INITIAL_ENTRY_COUNT + MAX_SEED_STEP_COUNT)) {
      EntryHeader header = entry.header();
      boolean isSeal = header.type() == DispatchEntryType.SEAL.getNumber();
      if (isSeal && ++sealCount == MAX_SEAL_COUNT) {
        break;
      }
      steps.add(
          new Step(
              (byte) header.journalId(),
              (byte) header.type(),
              header.timeMillis(),
              header.period(),
              isSeal ? new byte[0] : entry.payload()));
    }
    var genesis = (Genesis) DispatchEntry.decode(entries.get(1)).orElseThrow();
    var ruleset = (RulesetEntry) DispatchEntry.decode(entries.get(2)).orElseThrow();
    return RecordCodec.of(Script.class).encode(new Script(genesis, ruleset.canonicalJson(), steps));
  }
}
