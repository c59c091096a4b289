package com.rubicell.vectors;

import com.rubicell.attestation.Attestation;
import com.rubicell.attestation.MerkleFrontier;
import com.rubicell.attestation.SignedCheckpoint;
import com.rubicell.journal.Entry;
import com.rubicell.model.dispatch.DispatchEntry;
import com.rubicell.model.dispatch.DispatchEntryType;
import com.rubicell.model.dispatch.Seal;
import com.rubicell.settlement.CarriedInput;
import com.rubicell.settlement.CarriedState;
import com.rubicell.settlement.statement.Statement;
import com.rubicell.verifier.bundle.SealFiles;
import com.rubicell.verifier.store.RangeSpool;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/**
 * Bundles journals without checking or settling them, so that a verifier can be given journals that
 * every settler refuses. A verifier that accepts the journals fails on the missing batteries.csv.
 */
public final class UnsettledBundle {
  private UnsettledBundle() {}

  /**
   * Writes a bundle that claims a revision of {@code period} by the last seal of {@code entries}.
   */
  public static void writeBundle(List<Entry> entries, long period, Path directory)
      throws IOException {
    var spool = new RangeSpool(directory, 0, List.of());
    var state = new CarriedState();
    var inputs = new ArrayList<CarriedInput>();
    var unsealedEntries = new ArrayDeque<Entry>();
    for (Entry entry : entries) {
      spool.appendEntry(entry);
      if (CarriedState.isAffectedBy(entry.header().type())) {
        unsealedEntries.add(entry);
      }
      if (entry.header().type() != DispatchEntryType.SEAL.getNumber()) {
        continue;
      }
      Seal seal = spool.completeNextSeal().orElseThrow().seal();
      while (unsealedEntries.element().header().index() <= seal.cuts().getFirst().index()) {
        Entry sealed = unsealedEntries.remove();
        inputs.addAll(
            state.deriveInputs(sealed.header(), DispatchEntry.decode(sealed).orElseThrow()));
        if (state.isRegistryEntry(sealed.header().type())) {
          appendEntry(directory.resolve(SealFiles.getRegistryPath(seal.number())), sealed);
        }
      }
      Files.write(
          directory.resolve(SealFiles.getCarriedStatePath(seal.number())),
          state.attachInputs(inputs).removeExpiredInputs(seal.lastClosedPeriod()).encode());
      Files.writeString(
          directory.resolve(Statement.FILE_NAME),
          """
          {"format":"%s","period":"%s","seal":{"hash":"%s","number":"%s"}}
          """
              .formatted(
                  Statement.FORMATS.getFirst(),
                  period,
                  entry.header().computeHash(),
                  seal.number()));
    }
    for (String name :
        List.of(Attestation.FILE_NAME, SignedCheckpoint.FILE_NAME, MerkleFrontier.FILE_NAME)) {
      Files.createFile(directory.resolve(name));
    }
  }

  private static void appendEntry(Path file, Entry entry) throws IOException {
    Files.write(
        file, entry.header().encode(), StandardOpenOption.CREATE, StandardOpenOption.APPEND);
    Files.write(file, entry.payload(), StandardOpenOption.APPEND);
  }
}
