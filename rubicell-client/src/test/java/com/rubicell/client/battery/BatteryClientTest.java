package com.rubicell.client.battery;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.model.battery.ConfirmationResult;
import com.rubicell.model.battery.LeaseRenewal;
import com.rubicell.model.battery.PayloadFormat;
import com.rubicell.model.battery.SetpointView;
import com.rubicell.mqtt.ByteStream;
import com.rubicell.security.AccessRole;
import com.rubicell.security.Identity;
import io.netty.channel.EventLoop;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.Promise;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.channels.ClosedChannelException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Plays the gateway through an in-memory stream, with the event loop's time under test control. */
class BatteryClientTest {
  private static final List<InetSocketAddress> GATEWAYS =
      List.of(
          InetSocketAddress.createUnresolved("first", 1),
          InetSocketAddress.createUnresolved("second", 1));
  private static final String PROBE =
      "{'type':'renewal','boot_id':7,'epoch':1,'setpoint_index':0,'hold_until_ms':0}";

  private static final String FAILOVER = "{'type':'failover'}";
  private static final String PING_REQUEST = (char) 0xC0 + "\0";

  private final EmbeddedChannel loop = new EmbeddedChannel();
  private final List<String> events = new ArrayList<>();
  private final List<String> failures = new ArrayList<>();
  private final List<Boolean> attachmentChanges = new ArrayList<>();
  private final List<InetSocketAddress> attempts = new ArrayList<>();

  /** The results of the next calls of {@code getBatteryId}, on any device. */
  private final List<String> batteryIds = new ArrayList<>();

  private final BatteryClient client =
      new BatteryClient(
          loop.eventLoop(),
          new BatteryClientOptions(
              new Identity(AccessRole.BATTERY, "b1"),
              GATEWAYS,
              0,
              PayloadFormat.JSON,
              this::openStream),
          List.of(new RecordingDevice()),
          ReadingOutbox.useMemoryOnly(),
          failures::add);
  private RecordingStream stream;
  private int chargeWattHours = 5000;
  private Runnable collector = () -> {};
  private Runnable commandListener = () -> {};
  private Runnable detachmentListener = () -> {};
  private boolean closesNewStreams;
  private boolean refusesConnections;
  private boolean answersPings;

  /** Completes each handshake. */
  private Future<?> handshake = loop.eventLoop().newSucceededFuture(true);

  private long unixMillis = 1_800_000_000_000L;

  @BeforeEach
  void connectClient() {
    loop.freezeTime();
    client.connect();
    sendTime();
  }

  @Test
  void resendsUnacknowledgedReadingsToAnotherGatewayUnderCredit() {
    reportReadings(11, 12);

    stream.close();
    runUntilReconnected();

    assertEquals(GATEWAYS, attempts);
    assertTrue(stream.hasSent("'credit_request','reading_count':2"));
    assertFalse(stream.hasSent("'second':11"));
    sendCommand("{'type':'credit','reading_count':1}");
    assertTrue(stream.hasSent("'second':11"));
    assertFalse(stream.hasSent("'second':12"));
    sendAcknowledgement(2, 0);
    assertEquals(List.of("acknowledged 11"), events);
  }

  @Test
  void triesAnotherGatewayWhileAHandshakeStalls() {
    handshake = loop.eventLoop().newPromise();
    stream.close();
    runSeconds(2);
    assertEquals(GATEWAYS, attempts);
    runSeconds(13);
    assertTrue(attempts.size() > GATEWAYS.size());
  }

  @Test
  void usesTheSecondHandshakeAndCancelsTheStalledOne() {
    Future<?> stalled = startStalledHandshake();
    RecordingStream stalledStream = stream;
    handshake = loop.eventLoop().newSucceededFuture(true);

    runSeconds(10);
    sendTime();
    reportReadings(11);

    assertEquals(GATEWAYS.getFirst(), attempts.getLast());
    assertTrue(stream.hasSent("'second':11"));
    assertTrue(stalled.isCancelled());
    assertTrue(stalledStream.isClosed);
  }

  @Test
  void completesASlowHandshakeThatEndsBeforeTheSecondOne() {
    Promise<Boolean> slow = startStalledHandshake();
    RecordingStream slowStream = stream;
    handshake = loop.eventLoop().newPromise();
    runSeconds(17);
    assertEquals(3, attempts.size());

    slow.setSuccess(true);
    loop.runPendingTasks();
    stream = slowStream;
    sendTime();
    reportReadings(11);

    assertTrue(slowStream.hasSent("'second':11"));
    assertTrue(handshake.isCancelled());
  }

  @Test
  void keepsASlowHandshakeWhenOtherGatewaysRefuse() {
    Promise<Boolean> slow = startStalledHandshake();
    refusesConnections = true;
    runSeconds(11);
    int attemptCount = attempts.size();
    runMillis(6000); // Any longer interval can hold a fourth attempt, at some phases.
    assertEquals(attemptCount + 3, attempts.size());
    assertEquals(Set.of(GATEWAYS.getFirst()), Set.copyOf(attempts.subList(2, attempts.size())));

    slow.setSuccess(true);
    loop.runPendingTasks();
    sendTime();
    reportReadings(11);

    assertTrue(stream.hasSent("'second':11"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void usesWhicheverSessionStartsFirst(boolean isFirstOnlySlow) {
    answersPings = true;
    runSeconds(32);
    stream.close();
    runUntilAttemptCount(2);
    RecordingStream first = stream;
    runSeconds(10);
    assertEquals(3, attempts.size());
    RecordingStream unused = isFirstOnlySlow ? stream : first;
    stream = isFirstOnlySlow ? first : stream;

    sendTime();
    runSeconds(6);
    reportReadings(11);

    assertTrue(stream.hasSent("'second':11"));
    assertTrue(unused.isClosed);
    assertEquals(List.of(true, false, true), attachmentChanges);
  }

  @Test
  void opensNoSecondSessionAfterAnUnstableOne() {
    stream.close();
    runSeconds(17);

    assertEquals(GATEWAYS, attempts);
  }

  @Test
  void opensNoSecondHandshakeAfterADisconnect() {
    Promise<Boolean> slow = startStalledHandshake();
    client.disconnect();
    runSeconds(15);
    slow.setSuccess(true);
    loop.runPendingTasks();

    assertEquals(GATEWAYS, attempts);
    assertTrue(stream.isClosed);
  }

  @Test
  void leavesAGatewayThatStopsBeforeItAnswersAnAttachment() {
    client.close();
    attempts.clear();
    new BatteryClient(
            loop.eventLoop(),
            new BatteryClientOptions(
                new Identity(AccessRole.HUB, "h1"),
                GATEWAYS,
                0,
                PayloadFormat.JSON,
                this::openStream),
            List.of(new RecordingDevice()),
            ReadingOutbox.useMemoryOnly(),
            failures::add)
        .connect();
    sendTime();
    assertTrue(stream.hasSent("'attach'"));

    runSeconds(6);

    assertEquals(GATEWAYS, attempts);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void hubWithOneAddressAndNoAttachedBatteryLeavesASilentGateway(boolean isRefused) {
    BatteryClient hub = connectHub();
    hub.setGateways(List.of(GATEWAYS.getFirst()));
    RecordingStream silent = stream;
    if (isRefused) {
      sendCommand(
          "[{'type':'detached','slot':0,'reason':'x'},{'type':'detached','slot':1,'reason':'x'}]");
    }

    runSeconds(isRefused ? 20 : 11);

    assertTrue(silent.isClosed);
    assertNotEquals(silent, stream);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 30})
  void largeHubSendsItsStatusesAheadOfItsReadings(int batteryCount) {
    BatteryClient hub = connectHub(ReadingOutbox.useMemoryOnly(), batteryCount);
    for (int slot = 0; slot < batteryCount; slot++) {
      sendCommand("{'type':'attached','slot':" + slot + "}");
    }
    assertTrue(hub.addReading(0, 11, 100, 0));
    runSeconds(1);

    assertTrue(stream.hasSent("'second':11"));
    assertEquals(batteryCount == 30, stream.hasSent("[{'type':'reading'"));
  }

  @Test
  void connectsAHubWhoseFirstDeviceGivesNoId() {
    batteryIds.addAll(Arrays.asList(null, "second", null));

    connectHub();

    assertTrue(stream.hasSent("hub:h1"));
    assertTrue(stream.hasSent("'slot':1,'battery_id':'second'"));
    assertTrue(failures.getLast().contains("the device of slot 0 failed"), failures::toString);
  }

  @Test
  void leavesASilentGatewayOnlyWithoutAPingResponseWhileNothingIsUnacknowledged() {
    runSeconds(9);
    assertFalse(stream.hasSent(PING_REQUEST));
    for (int step = 0; step < 30 && !stream.hasSent(PING_REQUEST); step++) {
      loop.advanceTimeBy(100, TimeUnit.MILLISECONDS);
      loop.runPendingTasks();
    }
    sendPacket(0xD0, "");
    runSeconds(9);
    assertEquals(1, attempts.size());

    runSeconds(5);

    assertEquals(GATEWAYS, attempts);
  }

  private Promise<Boolean> startStalledHandshake() {
    Promise<Boolean> stalled = loop.eventLoop().newPromise();
    handshake = stalled;
    stream.close();
    runSeconds(2);
    assertEquals(GATEWAYS, attempts);
    return stalled;
  }

  @Test
  void splitsALargeCreditIntoMessages() {
    reportReadings(LongStream.rangeClosed(1, 5000).toArray());
    stream.close();
    runUntilReconnected();

    sendCommand("{'type':'credit','reading_count':4500}");

    assertEquals(3, stream.countSent("v1/json/backlog"));
    assertEquals(4500, stream.countSent("second"));
  }

  @Test
  void keepsTheReadingsOfARejectedMessage() {
    reportReadings(11);

    sendAcknowledgement(1, 0x97);

    assertEquals(List.of(), events);
    assertTrue(stream.hasSent("'credit_request','reading_count':1"));
  }

  @Test
  void separatesRefusedFromCommittedReadings() {
    reportReadings(11, 12, 12);

    sendCommand("{'type':'reading_refused','second':12,'reason':'in_future'}");
    sendCommand("{'type':'reading_refused','second':12,'reason':'in_future'}");
    sendAcknowledgement(1, 0x83);

    assertEquals(List.of("acknowledged 11", "in_future 12", "in_future 12"), events);
  }

  @Test
  void omitsAStatusThatWouldInvalidateItsMessage() {
    chargeWattHours = -1;
    client.addReading(0, 11, 100, 0);

    runSeconds(2);

    assertTrue(stream.hasSent("'second':11"));
    assertFalse(stream.hasSent("'soc_wh':-1"));
    assertTrue(failures.getFirst().contains("soc_wh"), failures::toString);
  }

  @Test
  void keepsReportingAfterADeviceThrows() {
    collector = () -> client.addReading(0, 11, 100, -1);
    runSeconds(2);

    collector = () -> client.addReading(0, 12, 100, 0);
    runSeconds(2);

    assertTrue(stream.hasSent("'second':12"));
    assertTrue(failures.getFirst().contains("-1"), failures::toString);
  }

  @Test
  void keepsItsConnectionAndLaterCallbacksAfterADeviceThrows() {
    reportReadings(11, 12);
    commandListener =
        () -> {
          throw new IllegalStateException("device failure");
        };

    sendCommand(PROBE);
    sendAcknowledgement(1, 0);

    assertEquals(List.of("acknowledged 11", "acknowledged 12"), events);
    assertEquals(List.of(true), attachmentChanges);
    assertEquals(3, failures.size(), failures::toString);
  }

  @Test
  void reconnectsAfterADeviceThrowsOnDetachment() {
    detachmentListener =
        () -> {
          throw new IllegalStateException("device failure");
        };

    stream.close();

    runUntilAttemptCount(2);
  }

  @Test
  void forgetsTheRefusalsOfARejectedMessage() {
    reportReadings(11, 12);
    sendCommand("{'type':'reading_refused','second':11,'reason':'in_future'}");
    sendAcknowledgement(1, 0x97);
    sendCommand("{'type':'credit','reading_count':2}");

    sendCommand("{'type':'reading_refused','second':12,'reason':'in_future'}");
    sendAcknowledgement(2, 0x83);

    assertEquals(List.of("acknowledged 11", "in_future 12"), events);
  }

  @Test
  void stepsBackOnlySlightlyForADelayedTimeRecord() {
    long previousMillis = client.toJournalTimeMillis(0);

    unixMillis -= 5000;
    sendTime();

    assertEquals(previousMillis - 75, client.toJournalTimeMillis(0));
  }

  @Test
  void stepsBackOnceForTimeRecordsThatArriveWithinOneSecond() {
    long previousMillis = client.toJournalTimeMillis(0);
    unixMillis -= 5000;

    sendTime();
    runSeconds(1);
    sendTime();
    assertEquals(previousMillis - 75, client.toJournalTimeMillis(0));
    runSeconds(1);
    sendTime();
    assertEquals(previousMillis - 150, client.toJournalTimeMillis(0));
  }

  @Test
  void reportsEarlyUntilAPingShowsThatTheLinkIsFast() {
    long initialPhaseMillis = client.computePhaseMillis();
    loop.advanceTimeBy(1400, TimeUnit.MILLISECONDS);
    sendPacket(0x20, "\0\0\0");
    assertEquals(20, client.computePhaseMillis());

    for (int step = 0; step < 1000 && !stream.hasSent(PING_REQUEST); step++) {
      runMillis(10);
    }
    sendPacket(0xD0, "");

    assertEquals(initialPhaseMillis, client.computePhaseMillis());
  }

  @Test
  void tickThatRunsEarlyIsNotRepeated() {
    assertEquals(1001, BatteryClient.computeTickDelayMillis(5499, 500));
    assertEquals(1075, BatteryClient.computeTickDelayMillis(5425, 500));
    assertEquals(700, BatteryClient.computeTickDelayMillis(5800, 500));
  }

  @Test
  void leavesAGatewayThatSendsOnlyProbes() {
    reportReadings(11);

    runUntilReconnected();

    assertEquals(GATEWAYS, attempts);
  }

  @Test
  void failsOverWhenAPingIsUnanswered() {
    reportReadings(11);
    RecordingStream previous = stream;
    runMillis(3200);
    assertFalse(previous.hasSent(PING_REQUEST));
    runMillis(1000);
    assertTrue(previous.hasSent(PING_REQUEST));
    assertEquals(1, attempts.size());
    runMillis(100);
    assertEquals(GATEWAYS, attempts);
    assertTrue(previous.isClosed);
    sendTime();
    assertTrue(stream.hasSent("'credit_request','reading_count':1"));
    assertEquals(List.of(true, false, true), attachmentChanges);
  }

  @Test
  void hubPingsEarlierBecauseItsAcknowledgementsAreNotBatched() {
    connectHub();
    RecordingStream previous = stream;
    int attemptCount = attempts.size();
    runMillis(1500);
    assertFalse(previous.hasSent(PING_REQUEST));
    runMillis(1000);
    assertTrue(previous.hasSent(PING_REQUEST));
    assertEquals(attemptCount, attempts.size());
    runMillis(200);
    assertEquals(attemptCount + 1, attempts.size());
  }

  @Test
  void waitsForTheResponseTimeoutIfThePingIsAnswered() {
    reportReadings(11);
    runMillis(4000);
    sendPacket(0xD0, "");
    runMillis(1000);
    assertEquals(1, attempts.size());
  }

  @Test
  void staysOnAGatewayThatAnswersDuringTheFailoverAndDoesNotRepeatIt() {
    reportReadings(11);
    RecordingStream current = stream;
    Promise<Boolean> pending = loop.eventLoop().newPromise();
    handshake = pending;
    runMillis(4300);
    RecordingStream abandoned = stream;
    stream = current;
    sendAcknowledgement(1, 0);
    pending.setSuccess(true);
    reportReadings(12);
    runMillis(5000);
    assertTrue(abandoned.isClosed);
    assertFalse(current.isClosed);
    assertEquals(GATEWAYS, attempts);
    assertEquals(List.of(true), attachmentChanges);
  }

  @Test
  void failsOverAgainAfterThirtySeconds() {
    answersPings = true;
    sendCommand(FAILOVER);
    sendTime();
    sendCommand(FAILOVER);
    assertEquals(GATEWAYS, attempts);
    RecordingStream second = stream;
    refusesConnections = true;
    runSeconds(31);
    refusesConnections = false;
    sendCommand(FAILOVER);

    assertTrue(second.isClosed);
  }

  @Test
  void repeatsARefusedFailoverWithinSeconds() {
    answersPings = true;
    RecordingStream first = stream;
    refusesConnections = true;
    sendCommand(FAILOVER);
    runSeconds(5);
    refusesConnections = false;
    sendCommand(FAILOVER);

    assertTrue(first.isClosed);
  }

  @Test
  void triesAThirdSiteWhileTheHandshakeOfAFailoverStalls() {
    var third = InetSocketAddress.createUnresolved("third", 1);
    client.setGateways(List.of(GATEWAYS.get(0), GATEWAYS.get(1), third));
    Promise<Boolean> stalled = loop.eventLoop().newPromise();
    handshake = stalled;
    sendCommand(FAILOVER);
    handshake = loop.eventLoop().newSucceededFuture(true);

    runSeconds(10);

    assertEquals(Set.of(GATEWAYS.get(0), GATEWAYS.get(1), third), Set.copyOf(attempts));
    assertTrue(stalled.isCancelled());
  }

  @Test
  void retriesARefusingSiteWhileAHandshakeStallsAtTheLostOne() {
    refusesConnections = true;
    stream.close();
    runUntilAttemptCount(2);
    refusesConnections = false;
    Promise<Boolean> stalled = loop.eventLoop().newPromise();
    handshake = stalled;
    runUntilAttemptCount(3);
    assertEquals(GATEWAYS.getFirst(), attempts.getLast());
    refusesConnections = true;
    runSeconds(2);

    refusesConnections = false;
    handshake = loop.eventLoop().newSucceededFuture(true);
    runSeconds(3);

    assertEquals(GATEWAYS.getLast(), attempts.getLast());
    assertTrue(stalled.isCancelled());
  }

  @Test
  void repeatsASecondHandshakeThatTheGatewayCloses() {
    Promise<Boolean> stalled = startStalledHandshake();
    handshake = loop.eventLoop().newFailedFuture(new ClosedChannelException());
    runSeconds(10);

    handshake = loop.eventLoop().newSucceededFuture(true);
    runSeconds(2);

    assertTrue(stalled.isCancelled());
  }

  @Test
  void addsOneHandshakeForEachSiteWhileAllStall() {
    var third = InetSocketAddress.createUnresolved("third", 1);
    var fourth = InetSocketAddress.createUnresolved("third", 2);
    client.setGateways(List.of(GATEWAYS.get(0), GATEWAYS.get(1), third, fourth));
    handshake = loop.eventLoop().newPromise();
    attempts.clear();
    stream.close();

    runSeconds(19);

    assertEquals(3, attempts.size());
    assertEquals(3, attempts.stream().map(InetSocketAddress::getHostString).distinct().count());
  }

  @Test
  void waitsOneSecondAtTheSiteThatAnEarlierFailoverLeft() {
    sendCommand(FAILOVER);
    sendTime();
    answersPings = true;
    runSeconds(2);
    Promise<Boolean> stalled = loop.eventLoop().newPromise();
    handshake = stalled;
    stream.close();
    runUntilAttemptCount(3);
    assertEquals(GATEWAYS.getFirst(), attempts.getLast());

    handshake = loop.eventLoop().newSucceededFuture(true);
    runSeconds(1);

    assertTrue(stalled.isCancelled());
  }

  @Test
  void largeHubWaitsOneSecondForAStalledHandshake() {
    client.close();
    attempts.clear();
    handshake = loop.eventLoop().newPromise();
    new BatteryClient(
            loop.eventLoop(),
            new BatteryClientOptions(
                new Identity(AccessRole.HUB, "h1"),
                GATEWAYS,
                0,
                PayloadFormat.JSON,
                this::openStream),
            Collections.nCopies(10, new RecordingDevice()),
            ReadingOutbox.useMemoryOnly(),
            failures::add)
        .connect();

    runMillis(900);
    assertEquals(1, attempts.size());
    runMillis(200);
    assertEquals(GATEWAYS, attempts);
  }

  @Test
  void staysOnAGatewayThatAdvisesAFailoverIfTheOthersRefuse() {
    refusesConnections = true;
    sendCommand(FAILOVER);
    runSeconds(10);

    assertEquals(GATEWAYS, attempts);
    assertFalse(stream.isClosed);
    assertEquals(List.of(true), attachmentChanges);
  }

  @Test
  void resetsTheBackoffAfterAnAcknowledgement() {
    for (int round = 1; round <= 10; round++) {
      reportReadings(round);
      sendAcknowledgement(round, 0);
      stream.close();
      runMillis(1020);
      assertEquals(round + 1, attempts.size());
      sendTime();
    }
  }

  @Test
  void keepsAFailoverWhoseHandshakeOutlastsTheResponseTimeout() {
    reportReadings(11);
    Promise<Boolean> pending = loop.eventLoop().newPromise();
    handshake = pending;
    runMillis(15_000);
    pending.setSuccess(true);
    sendTime();
    assertEquals(GATEWAYS, attempts);
    assertEquals(List.of(true, false, true), attachmentChanges);
  }

  @Test
  void retriesARefusedConnectionAtLeastEveryFourSeconds() {
    refusesConnections = true;
    stream.close();
    for (int round = 0; round < 30; round++) {
      int attemptCount = attempts.size();
      runMillis(4020);
      assertTrue(attempts.size() > attemptCount);
    }
  }

  @Test
  void returnsToItsPreferredGatewayWithoutDetachingOrResending() {
    answersPings = true;
    stream.close();
    runUntilReconnected();
    RecordingStream previous = stream;
    runUntilAttemptCount(3);
    RecordingStream next = stream;
    stream = previous;
    reportReadings(11);

    stream = next;
    sendTime();
    reportReadings(12);
    stream = previous;
    sendAcknowledgement(1, 0);
    assertFalse(previous.isClosed);
    stream = next;
    runSeconds(3);
    sendCommand(PROBE);
    runSeconds(2);
    sendAcknowledgement(2, 0);

    assertEquals(GATEWAYS.getFirst(), attempts.getLast());
    assertTrue(previous.isClosed);
    assertEquals(List.of("acknowledged 11", "acknowledged 12"), events);
    assertEquals(List.of(true, false, true), attachmentChanges);
    runSeconds(200);
    assertEquals(3, attempts.size());
    assertFalse(next.isClosed || next.hasSent("'second':11") || next.hasSent("credit_request"));
  }

  @Test
  void staysOnItsGatewayWhileThePreferredOneDoesNotAnswer() {
    answersPings = true;
    stream.close();
    runUntilReconnected();
    RecordingStream current = stream;

    runUntilAttemptCount(3);
    RecordingStream unanswered = stream;
    runUntilAttemptCount(4);

    assertTrue(unanswered.isClosed);
    assertFalse(current.isClosed);
    assertEquals(List.of(true, false, true), attachmentChanges);
  }

  @Test
  void returnsAfterItsPreferredGatewayClosedAConnectionAtOnce() {
    stream.close();
    runUntilReconnected();
    closesNewStreams = true;
    runUntilAttemptCount(3);
    closesNewStreams = false;

    runUntilAttemptCount(4);

    assertFalse(stream.isClosed);
  }

  @Test
  void movesWhenItsGatewayIsReplaced() {
    var added = InetSocketAddress.createUnresolved("third", 1);

    client.setGateways(List.of(added));
    runUntilAttemptCount(2);

    assertEquals(added, attempts.getLast());
  }

  @Test
  void triesEveryAddressOfANameAndResolvesItAgainAfterAFailure() {
    List<InetSocketAddress> addresses =
        new ArrayList<>(List.of(createAddress(1), createAddress(2)));
    var connector =
        new GatewayConnector() {
          @Override
          public Future<?> openStream(
              InetSocketAddress gateway,
              EventLoop eventLoop,
              Function<ByteStream, ByteStream.Receiver> receiverFactory) {
            attempts.add(gateway);
            return eventLoop.newFailedFuture(new ConnectException("refused"));
          }

          @Override
          public Future<List<InetSocketAddress>> resolveGateways(
              List<InetSocketAddress> gateways, EventLoop eventLoop) {
            return eventLoop.newSucceededFuture(List.copyOf(addresses));
          }
        };
    client.close();
    attempts.clear();
    new BatteryClient(
            loop.eventLoop(),
            new BatteryClientOptions(
                new Identity(AccessRole.BATTERY, "b1"),
                GATEWAYS.subList(0, 1),
                0,
                PayloadFormat.JSON,
                connector),
            List.of(new RecordingDevice()),
            ReadingOutbox.useMemoryOnly(),
            failures::add)
        .connect();

    runSeconds(5);
    assertEquals(Set.copyOf(addresses), Set.copyOf(attempts));
    addresses.add(createAddress(3));
    runSeconds(20);
    assertEquals(Set.copyOf(addresses), Set.copyOf(attempts));
  }

  @Test
  void clientsSpreadOverTheAddressesOfThePreferredName() {
    Set<InetSocketAddress> preferences = new HashSet<>();
    var random = new SplittableRandom(1);
    for (int count = 0; count < 100; count++) {
      var selector = new GatewaySelector(GATEWAYS, 0, random);
      selector.setInitialAddresses(List.of(createAddress(1), createAddress(2), GATEWAYS.get(1)));
      preferences.add(selector.getCurrent());
    }

    assertEquals(Set.of(createAddress(1), createAddress(2)), preferences);
  }

  private static InetSocketAddress createAddress(int lastByte) {
    return new InetSocketAddress(
        assertDoesNotThrow(
            () -> InetAddress.getByAddress("first", new byte[] {127, 0, 0, (byte) lastByte})),
        1);
  }

  @Test
  void anAddedGatewayIsPreferredByAnEqualShareOfClients() {
    var added = InetSocketAddress.createUnresolved("third", 1);
    int movedCount = 0;
    for (int count = 0; count < 9000; count++) {
      var selector = new GatewaySelector(GATEWAYS, 0, new SplittableRandom(count));
      selector.setGateways(List.of(GATEWAYS.get(0), GATEWAYS.get(1), added));
      assertNotEquals(GATEWAYS.get(1), selector.getPreferred());
      movedCount += selector.getPreferred().equals(added) ? 1 : 0;
    }

    assertEquals(3000.0, movedCount, 400);
  }

  @Test
  void separatesTheSlotsOfADeferredMessageUntilTheHealthyOnesAreAcknowledged() {
    BatteryClient hub = connectHub();
    sendCommand("[{'type':'attached','slot':0},{'type':'attached','slot':1}]");
    reportBothSlots(hub, 10);
    sendAcknowledgement(1, 0x97);

    reportBothSlots(hub, 20);
    sendAcknowledgement(2, 0x97);
    sendAcknowledgement(3, 0);
    sendCommand("{'type':'credit','reading_count':2000}");
    sendAcknowledgement(4, 0);

    assertEquals(List.of("acknowledged 21", "acknowledged 11"), events);
    sendCommand("{'type':'credit','reading_count':2000}");
    sendAcknowledgement(5, 0);
    assertEquals(List.of("acknowledged 10", "acknowledged 20"), events.subList(2, 4));
  }

  @Test
  void sendsTheBacklogOfARefusedSlotUntilItIsRejected() {
    BatteryClient hub = connectHub();
    sendCommand("[{'type':'attached','slot':0},{'type':'detached','slot':1,'reason':'moved'}]");
    reportBothSlots(hub, 10);

    sendCommand("{'type':'credit','reading_count':2000}");
    sendAcknowledgement(2, 0x87);
    sendCommand("{'type':'credit','reading_count':2000}");

    assertEquals(1, stream.countSent("v1/json/backlog"));
    sendCommand("[{'type':'attached','slot':1},{'type':'credit','reading_count':2000}]");
    sendAcknowledgement(3, 0);
    assertEquals(List.of("acknowledged 11"), events);
  }

  @Test
  void retriesTheBacklogOfASlotThatIsRefusedLateAtGrowingIntervals() {
    BatteryClient hub = connectHub();
    sendCommand("[{'type':'attached','slot':0},{'type':'attached','slot':1}]");
    for (int second = 0; second < 35; second++) {
      sendTime();
      runSeconds(1);
    }
    assertTrue(hub.addReading(1, 10, 100, 0));
    runSeconds(1);
    sendAcknowledgement(1, 0x97);
    sendCommand("{'type':'detached','slot':1,'reason':'changed'}");

    List<Long> sentCounts = new ArrayList<>();
    for (int refusal = 0; refusal < 4; refusal++) {
      sendCommand("{'type':'detached','slot':1,'reason':'moved'}");
      sendCommand("{'type':'credit','reading_count':2000}");
      sentCounts.add(stream.countSent("v1/json/backlog"));
      sendAcknowledgement(1 + sentCounts.getLast().intValue(), refusal < 3 ? 0x97 : 0);
    }

    assertEquals(List.of(1L, 2L, 2L, 3L), sentCounts);
    assertEquals(List.of("acknowledged 10"), events);
  }

  @Test
  void rejectionOfOneRefusedSlotDoesNotEndTheBacklogOfAnother() {
    BatteryClient hub = connectHub();
    sendCommand(
        "[{'type':'detached','slot':0,'reason':'moved'},{'type':'detached','slot':1,'reason':'moved'}]");
    for (int slot = 0; slot < 2; slot++) {
      var backlog = new ReadingQueue();
      backlog.addReading(slot, 10 + 2L * slot, 100, 0);
      backlog.addReading(slot, 11 + 2L * slot, 100, 0);
      hub.addBacklog(slot, backlog);
    }

    sendCommand("{'type':'credit','reading_count':3}");
    sendAcknowledgement(1, 0x87);
    sendCommand("{'type':'credit','reading_count':3}");

    assertEquals(3, stream.countSent("v1/json/backlog"));
    sendAcknowledgement(2, 0);
    sendAcknowledgement(3, 0);
    assertEquals(List.of("acknowledged 12", "acknowledged 13"), events);
  }

  @Test
  void refusesABacklogWithAReadingOfAnotherSlot() {
    BatteryClient hub = connectHub();
    var backlog = new ReadingQueue();
    backlog.addReading(0, 10, 100, 0);
    backlog.addReading(1, 11, 100, 0);

    var error = assertThrows(IllegalArgumentException.class, () -> hub.addBacklog(0, backlog));

    assertEquals("row 1 of readings must have slot 0, but had 1", error.getMessage());
    assertEquals(2, backlog.getReadingCount());
  }

  @ParameterizedTest
  @ValueSource(ints = {-1, 1})
  void keepsReportingAfterAReadingOfAnUnknownSlot(int slot) {
    collector = () -> client.addReading(slot, 11, 100, 0);
    runSeconds(2);

    collector = () -> client.addReading(0, 12, 100, 0);
    runSeconds(2);

    assertTrue(stream.hasSent("'second':12"));
    assertTrue(failures.getFirst().contains("slot must be"), failures::toString);
  }

  @Test
  void attachesTheOtherSlotsOfAHubAndRetriesAnInvalidBatteryId() {
    batteryIds.addAll(List.of("SN.0042", "b1", "SN.0042"));

    connectHub();

    assertFalse(stream.hasSent("SN.0042"));
    assertTrue(stream.hasSent("'slot':1,'battery_id':'b1'"));
    assertTrue(failures.getLast().contains("SN.0042"), failures::toString);
    sendCommand("{'type':'attached','slot':1}");
    answersPings = true;
    batteryIds.add("SN.0043");
    runSeconds(31);
    batteryIds.add("repaired");
    runSeconds(30);
    assertTrue(stream.hasSent("'battery_id':'repaired'"));
  }

  @Test
  void resendsItsOutboxForTheSameBatteriesAfterARestartInAnotherOrder(@TempDir Path directory)
      throws IOException {
    try (ReadingOutbox outbox = ReadingOutbox.openDirectory(directory)) {
      batteryIds.addAll(List.of("x", "y"));
      BatteryClient hub = connectHub(outbox);
      sendCommand("[{'type':'attached','slot':0},{'type':'attached','slot':1}]");
      reportBothSlots(hub, 11);
      sendAcknowledgement(1, 0);
      assertTrue(hub.addReading(0, 13, 100, 0));
      runSeconds(1);
      hub.close();
    }
    events.clear();

    try (ReadingOutbox outbox = ReadingOutbox.openDirectory(directory)) {
      batteryIds.addAll(List.of("y", "x"));
      connectHub(outbox);
      sendCommand("[{'type':'attached','slot':0},{'type':'attached','slot':1}]");
      sendCommand("{'type':'credit','reading_count':10}");
      sendAcknowledgement(1, 0);
    }

    assertTrue(stream.hasSent("'battery_id':'x','second':13"));
    assertEquals(List.of("acknowledged 13"), events);
  }

  @Test
  void sendsTheStoredReadingsOfABatteryThatItNoLongerHas(@TempDir Path directory)
      throws IOException {
    try (ReadingOutbox outbox = ReadingOutbox.openDirectory(directory)) {
      batteryIds.addAll(List.of("x", "gone"));
      BatteryClient hub = connectHub(outbox);
      assertTrue(hub.addReading(1, 11, 100, 0));
      hub.close();
    }

    try (ReadingOutbox outbox = ReadingOutbox.openDirectory(directory)) {
      BatteryClient hub = connectHub(outbox);
      sendCommand("{'type':'credit','reading_count':10}");
      sendAcknowledgement(1, 0);
      hub.close();
    }

    assertTrue(stream.hasSent("'battery_id':'gone','second':11"));
    assertFalse(stream.hasSent("'attach','slot':2"));
    assertEquals("", Files.readString(directory.resolve("readings")));
  }

  @Test
  void passesAHubsRefusalToTheReadingOfItsBattery() {
    batteryIds.addAll(List.of("x", "y"));
    BatteryClient hub = connectHub();
    sendCommand("[{'type':'attached','slot':0},{'type':'attached','slot':1}]");
    assertTrue(hub.addReading(0, 11, 100, 0));
    assertTrue(hub.addReading(1, 11, 100, 0));
    runSeconds(1);

    sendCommand("{'type':'reading_refused','battery_id':'y','second':11,'reason':'in_future'}");
    sendAcknowledgement(1, 0x83);

    assertEquals(List.of("acknowledged 11", "in_future 11"), events);
  }

  private BatteryClient connectHub() {
    return connectHub(ReadingOutbox.useMemoryOnly());
  }

  private BatteryClient connectHub(ReadingOutbox outbox) {
    return connectHub(outbox, 2);
  }

  /** Replaces {@link #client} with a hub. */
  private BatteryClient connectHub(ReadingOutbox outbox, int batteryCount) {
    client.close();
    var hub =
        new BatteryClient(
            loop.eventLoop(),
            new BatteryClientOptions(
                new Identity(AccessRole.HUB, "h1"),
                GATEWAYS,
                0,
                PayloadFormat.JSON,
                this::openStream),
            Collections.nCopies(batteryCount, new RecordingDevice()),
            outbox,
            failures::add);
    hub.connect();
    sendTime();
    return hub;
  }

  private void reportBothSlots(BatteryClient hub, long firstSecond) {
    assertTrue(hub.addReading(0, firstSecond, 100, 0));
    assertTrue(hub.addReading(1, firstSecond + 1, 100, 0));
    runSeconds(1);
  }

  private void runUntilAttemptCount(int expectedCount) {
    for (int millis = 0; millis < 160_000 && attempts.size() < expectedCount; millis += 10) {
      runMillis(10);
    }
    assertEquals(expectedCount, attempts.size());
  }

  private void runMillis(int durationMillis) {
    for (int elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += 10) {
      loop.advanceTimeBy(10, TimeUnit.MILLISECONDS);
      loop.runPendingTasks();
    }
  }

  /** In whole-second steps, a tick could run so late that the client takes it for an early one. */
  private void runSeconds(int secondCount) {
    runMillis(secondCount * 1010);
  }

  /** Sends the readings with the answer to a probe in a new second. */
  private void reportReadings(long... seconds) {
    for (long second : seconds) {
      assertTrue(client.addReading(0, second, 100, 0));
    }
    unixMillis += 600_000;
    sendTime();
    sendCommand(PROBE);
    assertTrue(stream.hasSent("'result':'expired'},{'type':'status'"));
  }

  private void runUntilReconnected() {
    for (int second = 0; second < 12 && attempts.size() == 1; second++) {
      sendCommand(PROBE);
      runSeconds(1);
    }
    sendTime();
  }

  private void sendTime() {
    sendCommand("{'type':'time','unix_ms':" + unixMillis + "}");
  }

  private void sendCommand(String json) {
    String topic = "v1/json/command";
    sendPacket(0x30, "\0" + (char) topic.length() + topic + "\0" + json.replace('\'', '"'));
  }

  private void sendAcknowledgement(int packetId, int reasonCode) {
    sendPacket(0x40, "\0" + (char) packetId + (char) reasonCode);
  }

  private void sendPacket(int header, String body) {
    byte[] packet = ("" + (char) header + (char) body.length() + body).getBytes(ISO_8859_1);
    stream.receiver.receiveBytes(packet, packet.length);
  }

  private Future<?> openStream(
      InetSocketAddress gateway,
      EventLoop eventLoop,
      Function<ByteStream, ByteStream.Receiver> receiverFactory) {
    attempts.add(gateway);
    if (refusesConnections) {
      return eventLoop.newFailedFuture(new ConnectException("refused"));
    }
    stream = new RecordingStream();
    stream.startReceiving(receiverFactory.apply(stream));
    if (closesNewStreams) {
      stream.isClosed = true;
      stream.receiver.handleStreamClosed();
    }
    return handshake;
  }

  private final class RecordingStream implements ByteStream {
    private final StringBuilder sentText = new StringBuilder();
    private Receiver receiver;
    private boolean isClosed;

    long countSent(String text) {
      return Pattern.compile(text, Pattern.LITERAL).matcher(sentText).results().count();
    }

    boolean hasSent(String text) {
      return sentText.indexOf(text.replace('\'', '"')) >= 0;
    }

    @Override
    public void startReceiving(Receiver started) {
      receiver = started;
    }

    @Override
    public void sendBytes(byte[] bytes, int length) {
      String text = new String(bytes, 0, length, ISO_8859_1);
      sentText.append(text);
      if (answersPings && text.equals(PING_REQUEST)) {
        loop.eventLoop().execute(() -> receiver.receiveBytes(new byte[] {(byte) 0xD0, 0}, 2));
      }
    }

    @Override
    public long getUnsentByteCount() {
      return 0;
    }

    @Override
    public void close() {
      if (!isClosed) {
        isClosed = true;
        loop.eventLoop().execute(receiver::handleStreamClosed);
      }
    }
  }

  private final class RecordingDevice implements BatteryDevice {
    @Override
    public String getBatteryId() {
      return batteryIds.isEmpty() ? "b1" : batteryIds.removeFirst();
    }

    @Override
    public long getBootId() {
      return 7;
    }

    @Override
    public long getUptimeMillis() {
      return 1000;
    }

    @Override
    public int getStateOfChargeWattHours() {
      return chargeWattHours;
    }

    @Override
    public ConfirmationResult applySetpoint(SetpointView setpoint) {
      return ConfirmationResult.EXPIRED;
    }

    @Override
    public boolean renewLease(LeaseRenewal renewal) {
      commandListener.run();
      return false;
    }

    @Override
    public void collectReadings() {
      collector.run();
    }

    @Override
    public void handleAttached() {
      attachmentChanges.add(true);
    }

    @Override
    public void handleDetached() {
      attachmentChanges.add(false);
      detachmentListener.run();
    }

    @Override
    public void handleReadingAcknowledged(long second, int energyJoules) {
      events.add("acknowledged " + second);
      commandListener.run();
    }

    @Override
    public void handleReadingRefused(long second, int energyJoules, String reason) {
      events.add(reason + " " + second);
    }
  }
}
