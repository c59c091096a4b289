package com.rubicell.fuzz;

import com.rubicell.model.battery.CommandHandler;
import com.rubicell.model.battery.CommandWriter;
import com.rubicell.model.battery.ConfirmationResult;
import com.rubicell.model.battery.LeaseRenewal;
import com.rubicell.model.battery.MutableSetpoint;
import com.rubicell.model.battery.PayloadDecoder;
import com.rubicell.model.battery.PayloadFormat;
import com.rubicell.model.battery.PayloadWriter;
import com.rubicell.model.battery.ReportHandler;
import com.rubicell.model.battery.ReportWriter;
import com.rubicell.protocol.FormatException;
import java.lang.reflect.Proxy;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/** Reports and commands, binary and JSON. Accepted records must survive conversion to both. */
final class BatteryPayloadTarget implements FuzzTarget {
  private record Parser(PayloadFormat format, boolean isReport) {}

  private static final List<Parser> PARSERS =
      Stream.of(PayloadFormat.values())
          .flatMap(format -> Stream.of(new Parser(format, true), new Parser(format, false)))
          .toList();

  @Override
  public List<byte[]> createSeeds() {
    return PARSERS.stream()
        .map(
            parser ->
                Inputs.prependSelector(
                    PARSERS.indexOf(parser),
                    parser.isReport()
                        ? writeReports(parser.format())
                        : writeCommands(parser.format())))
        .toList();
  }

  @Override
  public boolean checkInput(byte[] input) {
    Parser parser = Inputs.selectElement(input, PARSERS);
    byte[] binary;
    try {
      binary =
          convertPayload(
              Inputs.getContent(input), parser.isReport(), parser.format(), PayloadFormat.BINARY);
    } catch (FormatException _) {
      return false;
    }
    if (binary.length > 0) {
      byte[] json =
          convertPayload(binary, parser.isReport(), PayloadFormat.BINARY, PayloadFormat.JSON);
      Inputs.assertEqual(
          "records",
          binary,
          convertPayload(json, parser.isReport(), PayloadFormat.JSON, PayloadFormat.BINARY));
    }
    return true;
  }

  private static byte[] convertPayload(
      byte[] payload, boolean isReport, PayloadFormat source, PayloadFormat destination) {
    PayloadWriter writer =
        isReport ? new ReportWriter(destination) : new CommandWriter(destination);
    if (isReport) {
      PayloadDecoder.decodeReports(
          source, payload, 0, payload.length, createHandler(ReportHandler.class, writer));
    } else {
      PayloadDecoder.decodeCommands(
          source,
          payload,
          0,
          payload.length,
          new MutableSetpoint(),
          createHandler(CommandHandler.class, writer));
    }
    return copyBytes(writer);
  }

  /** Forwards handleStatus to writeStatus, and likewise each other method. */
  private static <T> T createHandler(Class<T> handlerType, PayloadWriter writer) {
    return handlerType.cast(
        Proxy.newProxyInstance(
            handlerType.getClassLoader(),
            new Class<?>[] {handlerType},
            (_, method, arguments) ->
                writer
                    .getClass()
                    .getMethod(
                        method.getName().replace("handle", "write"), method.getParameterTypes())
                    .invoke(writer, arguments)));
  }

  private static byte[] writeReports(PayloadFormat format) {
    var writer = new ReportWriter(format);
    writer.writeStatus(0, 7, 1000, 5000);
    writer.writeReading(1, 1_800_000_000, -3000, 42);
    writer.writeNamedReading(new byte[] {'b', '1'}, 0, 2, 1_800_000_000, -3000, 42);
    writer.writeConfirmation(0, 7, 42, 1250, ConfirmationResult.values()[0]);
    writer.writeCreditRequest(600);
    writer.writeAttach(1, "battery-1");
    writer.writeDetach(1);
    return copyBytes(writer);
  }

  private static byte[] writeCommands(PayloadFormat format) {
    var setpoint = new MutableSetpoint();
    setpoint.setSource(1, 42, 42);
    setpoint.setTimes(7, 1000, 1250, 16_000);
    setpoint.setPoint(0, 0, 3000);
    setpoint.setPoint(1, 60_000, -3000);
    var writer = new CommandWriter(format);
    writer.writeSetpoint(0, setpoint);
    writer.writeRenewal(1, new LeaseRenewal(7, 1, 42, 20_000));
    writer.writeTime(1_800_000_000_000L);
    writer.writeCredit(600);
    writer.writeAttached(1);
    writer.writeDetached(1, "retired");
    writer.writeReadingRefused(0, 1_800_000_000, "future");
    writer.writeNamedReadingRefused("b1", 1_800_000_000, "future");
    writer.writeError("é €");
    return copyBytes(writer);
  }

  private static byte[] copyBytes(PayloadWriter writer) {
    return Arrays.copyOf(writer.getBytes(), writer.getLength());
  }
}
