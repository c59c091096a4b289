package com.rubicell.node;

import ch.qos.logback.classic.AsyncAppender;
import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.encoder.JsonEncoder;
import ch.qos.logback.classic.encoder.PatternLayoutEncoder;
import ch.qos.logback.classic.spi.Configurator;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.Appender;
import ch.qos.logback.core.ConsoleAppender;
import ch.qos.logback.core.encoder.Encoder;
import ch.qos.logback.core.spi.ContextAwareBase;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Logs to standard error: one JSON object per line in a server, and plain warnings in a command.
 */
public final class LoggingConfigurator extends ContextAwareBase implements Configurator {
  private static final int MAX_QUEUED_EVENT_COUNT = 16_384;

  private static volatile boolean isServer;

  /** Must be called before the first logger is created. */
  public static void selectServerFormat() {
    isServer = true;
  }

  @Override
  public ExecutionStatus configure(LoggerContext loggerContext) {
    Encoder<ILoggingEvent> encoder = isServer ? createJsonEncoder() : createTextEncoder();
    encoder.setContext(loggerContext);
    encoder.start();
    var appender = new ConsoleAppender<ILoggingEvent>();
    appender.setContext(loggerContext);
    appender.setTarget("System.err");
    appender.setEncoder(encoder);
    appender.start();
    var rootLogger = loggerContext.getLogger(Logger.ROOT_LOGGER_NAME);
    rootLogger.setLevel(
        Level.toLevel(System.getenv("RUBICELL_LOG_LEVEL"), isServer ? Level.INFO : Level.WARN));
    rootLogger.addAppender(isServer ? createAsyncAppender(loggerContext, appender) : appender);
    return ExecutionStatus.DO_NOT_INVOKE_NEXT_IF_ANY;
  }

  /** Waits up to a second until the queued events are written. Later events are discarded. */
  static void stopLogging() {
    ((LoggerContext) LoggerFactory.getILoggerFactory()).stop();
  }

  /** Keeps encoding and blocking writes off the node thread. A full queue discards new events. */
  private static Appender<ILoggingEvent> createAsyncAppender(
      LoggerContext loggerContext, Appender<ILoggingEvent> delegate) {
    var appender = new AsyncAppender();
    appender.setQueueSize(MAX_QUEUED_EVENT_COUNT);
    appender.setNeverBlock(true);
    appender.setContext(loggerContext);
    appender.setName("log");
    appender.setDiscardingThreshold(0);
    appender.addAppender(delegate);
    appender.start();
    return appender;
  }

  private static JsonEncoder createJsonEncoder() {
    var encoder = new JsonEncoder();
    encoder.setWithSequenceNumber(false);
    encoder.setWithNanoseconds(false);
    encoder.setWithContext(false);
    encoder.setWithMDC(false);
    encoder.setWithMessage(false);
    encoder.setWithArguments(false);
    encoder.setWithFormattedMessage(true);
    return encoder;
  }

  private static PatternLayoutEncoder createTextEncoder() {
    var encoder = new PatternLayoutEncoder();
    encoder.setPattern("%d{HH:mm:ss.SSS} %level %logger{0}: %message%n");
    return encoder;
  }
}
