package com.rubicell.dispatch;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.dispatch.request.DispatchReply;
import com.rubicell.dispatch.request.DispatchReply.Rejected;
import com.rubicell.dispatch.request.DispatchRequest;
import com.rubicell.dispatch.request.DispatchRequest.Append;
import com.rubicell.dispatch.request.DispatchRequest.Command;
import com.rubicell.model.dispatch.FleetImportPart;
import com.rubicell.model.dispatch.Restriction;
import com.rubicell.model.dispatch.RestrictionAddition;
import com.rubicell.model.dispatch.RestrictionParts;
import java.util.List;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Takes each limit of an administrative command to its value and one beyond, while the region south
 * dispatches. Time is simulated, so it checks waiting and sizes, and not the cost of computation.
 */
final class DocumentedLimitsTest {
  private static final String CALLER = "administrator:test";
  private static final long END_MILLIS = 4_000_000_000_000L;

  private final DispatchFixture fixture = DispatchFixture.createWithFleet(1);
  private int instructionCount;

  /** {@code commandFactory} takes a value, and throws if an api node would refuse it. */
  record Limit(String name, int value, IntFunction<Command> commandFactory) {
    @Override
    public String toString() {
      return name;
    }
  }

  static Stream<Limit> listLimits() {
    return Stream.of(
        new Limit(
            "restrictions in a request",
            50_000,
            count ->
                createAddition(IntStream.range(0, count).mapToObj(i -> createLimit(i, 1, 100)))),
        new Limit(
            "batteries in a request of restrictions",
            100_000,
            count -> createAddition(Stream.of(createLimit(0, count, 100)))),
        new Limit(
            "watts of a restriction",
            1_000_000_000,
            watts -> createAddition(Stream.of(createLimit(0, 1, watts)))),
        new Limit(
            "batteries in an exclusion",
            10_000,
            count ->
                new DispatchRequest.ChangeBatteries(
                    CALLER, DispatchRequest.BatteryAction.EXCLUDE, listBatteryIds(count))),
        new Limit("regions", 1_024, count -> createRegions(count - 2)));
  }

  @ParameterizedTest
  @MethodSource("listLimits")
  void takesTheValueAndRefusesOneMoreWhileAnotherRegionDispatches(Limit limit) {
    String refusal = findRefusal(limit, limit.value() + 1).orElseThrow();
    assertTrue(refusal.contains(Integer.toString(limit.value())), refusal);

    assertEquals(Optional.empty(), findRefusal(limit, limit.value()));

    assertFalse(fixture.getReplicas().stream().anyMatch(each -> each.environment().isCrashed()));
  }

  private Optional<String> findRefusal(Limit limit, int value) {
    Command command;
    try {
      command = limit.commandFactory().apply(value);
    } catch (IllegalArgumentException e) {
      return Optional.ofNullable(e.getMessage());
    }
    var result = fixture.startCommand(fixture.client, command);
    while (!result.isDone()) {
      requireTimelyInstruction();
      fixture.runForMillis(20);
    }
    return result.join().orElseThrow() instanceof Rejected rejected
        ? Optional.of(rejected.detail())
        : Optional.empty();
  }

  private void requireTimelyInstruction() {
    long startMillis = fixture.simulation.getTimeMillis();
    DispatchReply.Outcome outcome =
        fixture.submitRequest(fixture.createRequest("i" + instructionCount++, 1_000, "south"));
    assertInstanceOf(DispatchReply.Accepted.class, outcome, outcome::toString);
    assertTrue(fixture.simulation.getTimeMillis() - startMillis <= 500);
  }

  private static Command createAddition(Stream<Restriction> restrictions) {
    return new Append(
        RestrictionParts.divideAddition(new RestrictionAddition(CALLER, restrictions.toList())));
  }

  private static Restriction createLimit(int number, int batteryCount, int watts) {
    return new Restriction(
        "r" + number,
        "",
        listBatteryIds(batteryCount),
        Optional.empty(),
        END_MILLIS,
        Optional.of(watts),
        Optional.empty(),
        Optional.empty());
  }

  private static List<String> listBatteryIds(int count) {
    return IntStream.range(0, count).mapToObj(i -> "north-" + i % 10).toList();
  }

  private static Command createRegions(int count) {
    List<FleetImportPart.Row> rows =
        IntStream.range(0, count)
            .mapToObj(i -> new FleetImportPart.Row("b" + i, "r" + i, DispatchFixture.RATING))
            .toList();
    return new Append(new FleetImportPart(CALLER, count, 0, 1, Optional.empty(), false, rows));
  }
}
