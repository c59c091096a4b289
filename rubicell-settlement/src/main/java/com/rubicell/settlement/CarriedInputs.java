package com.rubicell.settlement;

import com.rubicell.model.dispatch.Fields;
import com.rubicell.protocol.Digest;
import com.rubicell.protocol.RecordCodec;
import com.rubicell.settlement.span.SpanState;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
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
    List<CarriedInput> inputs,
    SpanState spans) {
  public static final CarriedInputs EMPTY =
      new CarriedInputs(0, Digest.ZERO, new long[0], List.of(), SpanState.EMPTY);

  /**
   * Starts a small file that has a {@link SpanState}. A file without one starts with its period
   * length.
   */
  private static final int SPAN_LAYOUT_MARKER = -2;

  private record FirstLayout(
      int periodSeconds,
      Digest registryDigest,
      long[] lastInstructionIndexes,
      List<CarriedInput> inputs) {}

  private record SpanLayout(int marker, CarriedInputs carried) {
    SpanLayout {
      Fields.requireRange("periodSeconds", carried.periodSeconds, 1, Integer.MAX_VALUE);
      Fields.requireRange("rulesets.size", carried.spans.rulesets().size(), 1, Integer.MAX_VALUE);
    }
  }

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
    int marker =
        bytes.length < Integer.BYTES
            ? 0
            : ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN).getInt();
    if (marker == GroupedLayout.MARKER) {
      return GroupedLayout.decodeInputs(bytes);
    }
    if (marker == SPAN_LAYOUT_MARKER) {
      return RecordCodec.of(SpanLayout.class).decode(bytes).carried();
    }
    FirstLayout file = RecordCodec.of(FirstLayout.class).decode(bytes);
    return new CarriedInputs(
        file.periodSeconds(),
        file.registryDigest(),
        file.lastInstructionIndexes(),
        file.inputs(),
        SpanState.EMPTY);
  }

  public byte[] encode() {
    if (GroupedLayout.isUsedFor(this)) {
      return GroupedLayout.encodeInputs(this);
    }
    return spans.isPresent()
        ? RecordCodec.of(SpanLayout.class).encode(new SpanLayout(SPAN_LAYOUT_MARKER, this))
        : RecordCodec.of(FirstLayout.class)
            .encode(new FirstLayout(periodSeconds, registryDigest, lastInstructionIndexes, inputs));
  }

  public CarriedInputs removeExpiredInputs(long lastClosedPeriod) {
    return new CarriedInputs(
        periodSeconds,
        registryDigest,
        lastInstructionIndexes,
        inputs.stream().filter(input -> input.lastPeriod() > lastClosedPeriod).toList(),
        new SpanTracker(spans, periodSeconds).captureState(lastClosedPeriod));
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
