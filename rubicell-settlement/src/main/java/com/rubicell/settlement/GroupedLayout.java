package com.rubicell.settlement;

import com.rubicell.model.dispatch.Fields;
import com.rubicell.protocol.Digest;
import com.rubicell.protocol.FormatException;
import com.rubicell.protocol.RecordCodec;
import com.rubicell.settlement.span.SpanCut;
import com.rubicell.settlement.span.SpanGroup;
import com.rubicell.settlement.span.SpanState;
import java.util.List;

/**
 * The layout of a large {@link CarriedInputs} file. The spans of one instruction in several regions
 * share their other fields, in the file and in memory. See docs/spec/seals.md.
 */
record GroupedLayout(
    int marker,
    int periodSeconds,
    Digest registryDigest,
    long[] lastInstructionIndexes,
    List<Input> inputs,
    SpanState spans) {
  static final int MARKER = -3;

  private static final int MIN_SPAN_COUNT = 4096;

  record Input(long entryIndex, long lastPeriod, Content content) {}

  /** The order of the subtypes is that of {@link CarriedInput.Content}. */
  sealed interface Content permits Levels, Early, Changes {}

  record Levels(CarriedInput.InstructionLevels levels) implements Content {}

  record Early(CarriedInput.EarlyRange range) implements Content {}

  record Changes(List<SpanGroup> ended, List<SpanGroup> displaced, List<SpanCut> cuts)
      implements Content {}

  static boolean isUsedFor(CarriedInputs carried) {
    long spanCount = 0;
    for (CarriedInput input : carried.inputs()) {
      if (input.content() instanceof CarriedInput.SpanChanges changes) {
        spanCount += changes.endedSpans().size() + changes.displacedSpans().size();
      }
    }
    return carried.spans().isPresent() && spanCount >= MIN_SPAN_COUNT;
  }

  static byte[] encodeInputs(CarriedInputs carried) {
    List<Input> inputs = carried.inputs().stream().map(GroupedLayout::groupInput).toList();
    return RecordCodec.of(GroupedLayout.class)
        .encode(
            new GroupedLayout(
                MARKER,
                carried.periodSeconds(),
                carried.registryDigest(),
                carried.lastInstructionIndexes(),
                inputs,
                carried.spans()));
  }

  static CarriedInputs decodeInputs(byte[] bytes) {
    GroupedLayout file = RecordCodec.of(GroupedLayout.class).decode(bytes);
    Fields.requireRange("periodSeconds", file.periodSeconds, 1, Integer.MAX_VALUE);
    List<CarriedInput> inputs =
        file.inputs.stream()
            .map(
                input ->
                    new CarriedInput(
                        input.entryIndex(), input.lastPeriod(), expandContent(input.content())))
            .toList();
    var carried =
        new CarriedInputs(
            file.periodSeconds,
            file.registryDigest,
            file.lastInstructionIndexes,
            inputs,
            file.spans);
    if (!isUsedFor(carried)) {
      throw new FormatException(
          "layout " + MARKER + " needs a ruleset and at least " + MIN_SPAN_COUNT + " spans");
    }
    return carried;
  }

  static int computeSize(CarriedInput input) {
    return RecordCodec.of(Input.class).computeSize(groupInput(input));
  }

  private static Input groupInput(CarriedInput input) {
    return new Input(input.entryIndex(), input.lastPeriod(), groupContent(input.content()));
  }

  private static Content groupContent(CarriedInput.Content content) {
    return switch (content) {
      case CarriedInput.InstructionLevels levels -> new Levels(levels);
      case CarriedInput.EarlyRange range -> new Early(range);
      case CarriedInput.SpanChanges(var ended, var displaced, var cuts) ->
          new Changes(SpanGroup.groupSpans(ended), SpanGroup.groupSpans(displaced), cuts);
    };
  }

  private static CarriedInput.Content expandContent(Content content) {
    return switch (content) {
      case Levels(var levels) -> levels;
      case Early(var range) -> range;
      case Changes(var ended, var displaced, var cuts) ->
          new CarriedInput.SpanChanges(
              SpanGroup.expandGroups(ended), SpanGroup.expandGroups(displaced), cuts);
    };
  }
}
