package com.rubicell.settlement;

import com.rubicell.protocol.Digest;
import com.rubicell.protocol.RecordCodec;
import java.util.List;

/**
 * The carried state in full, of which {@link CarriedState} keeps only the digests.
 *
 * @param lastInstructionIndexes the newest instruction of each region, or 0
 * @param inputs ascending by entry index, then by last period
 */
public record CarriedInputs(
    int periodSeconds,
    Digest registryDigest,
    long[] lastInstructionIndexes,
    List<CarriedInput> inputs) {
  public static final CarriedInputs EMPTY =
      new CarriedInputs(0, Digest.ZERO, new long[0], List.of());

  public CarriedInputs {
    for (int i = 1; i < inputs.size(); i++) {
      if (!isBefore(inputs.get(i - 1), inputs.get(i))) {
        throw new IllegalArgumentException(
            "the input of entry " + inputs.get(i).entryIndex() + " is out of order");
      }
    }
  }

  private static boolean isBefore(CarriedInput first, CarriedInput second) {
    return first.entryIndex() == second.entryIndex()
        ? first.lastPeriod() < second.lastPeriod()
        : first.entryIndex() < second.entryIndex();
  }

  public static CarriedInputs decode(byte[] bytes) {
    return RecordCodec.of(CarriedInputs.class).decode(bytes);
  }

  public byte[] encode() {
    return RecordCodec.of(CarriedInputs.class).encode(this);
  }

  public CarriedInputs removeExpiredInputs(long lastClosedPeriod) {
    return new CarriedInputs(
        periodSeconds,
        registryDigest,
        lastInstructionIndexes,
        inputs.stream().filter(input -> input.lastPeriod() > lastClosedPeriod).toList());
  }

  /** Returns the numbers of the seals that listed {@code period} before it closed, ascending. */
  public List<Long> listEarlySeals(long period) {
    return inputs.stream()
        .filter(input -> input.lastPeriod() == period)
        .map(CarriedInput::content)
        .filter(CarriedInput.EarlyRange.class::isInstance)
        .map(content -> ((CarriedInput.EarlyRange) content).sealNumber())
        .toList();
  }
}
