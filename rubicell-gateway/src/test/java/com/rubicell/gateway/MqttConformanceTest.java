package com.rubicell.gateway;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.netty.handler.codec.mqtt.MqttMessageBuilders;
import io.netty.handler.codec.mqtt.MqttProperties;
import io.netty.handler.codec.mqtt.MqttQoS;
import java.time.Duration;
import java.util.Optional;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MqttConformanceTest {
  private final GatewayFixture fixture = new GatewayFixture();

  @ParameterizedTest
  @CsvSource({"v1/json/command, true", "'#', false"})
  void unsubscribeRemovesOnlyAnIdenticalFilter(String filter, boolean expectsCommands) {
    JsonClient battery = JsonClient.connectSubscriber(fixture, "battery:b1");
    battery.sendPacket(
        MqttMessageBuilders.unsubscribe().messageId(9).addTopicFilter(filter).build());

    battery.sendReport("{'type':'credit_request','reading_count':1}");
    fixture.simulation.runFor(Duration.ofSeconds(1));

    assertEquals(expectsCommands, battery.findEvent("credit").isPresent());
  }

  @ParameterizedTest
  @CsvSource({"1, false, 0", "2, false, 0x9B", "0, true, 0x9A"})
  void refusesAWillThatExceedsItsCapabilities(int qos, boolean isRetained, int expectedCode) {
    var battery = new JsonClient(fixture, Optional.empty());

    battery.sendPacket(
        JsonClient.createConnect("battery:b1")
            .willFlag(true)
            .willTopic("will")
            .willMessage(new byte[0])
            .willQoS(MqttQoS.valueOf(qos))
            .willRetain(isRetained)
            .build());

    battery.expectPacket("CONNACK", expectedCode, "");
  }

  @Test
  void acceptsAConnectWithALargeWill() {
    var battery = new JsonClient(fixture, Optional.empty());

    battery.sendPacket(
        JsonClient.createConnect("battery:b1")
            .willFlag(true)
            .willTopic("will")
            .willMessage(new byte[65_535])
            .build());

    battery.expectPacket("CONNACK", 0, "");
  }

  @Test
  void refusesAnAuthenticationMethod() {
    var properties = new MqttProperties();
    properties.add(new MqttProperties.StringProperty(MqttProperties.AUTHENTICATION_METHOD, "GS2"));
    var battery = new JsonClient(fixture, Optional.empty());

    battery.sendPacket(JsonClient.createConnect("battery:b1").properties(properties).build());

    battery.expectPacket("CONNACK", 0x87, "GS2");
  }

  @ParameterizedTest
  @CsvSource({"0x82", "0xA2"})
  void disconnectsAfterASubscriptionPacketWithoutFilters(int header) {
    JsonClient battery = JsonClient.connectPublisher(fixture, "battery:b1");

    battery.sendBytes(new byte[] {(byte) header, 3, 0, 1, 0});

    battery.expectPacket("DISCONNECT", 0x82, "topic filter");
  }

  @Test
  void noWriteExceedsTheMaximumPacketSize() {
    var properties = new MqttProperties();
    properties.add(new MqttProperties.IntegerProperty(MqttProperties.MAXIMUM_PACKET_SIZE, 1024));
    var battery = new JsonClient(fixture, Optional.empty());
    battery.sendPacket(JsonClient.createConnect("battery:b1").properties(properties).build());
    battery.sendSubscribe();

    battery.sendReport(
        LongStream.range(0, 50)
            .mapToObj(second -> JsonClient.formatReading(0, second, 1))
            .toList()
            .toString());

    battery.expectPacket("PUBACK", 0x83, "before_enrolment");
    assertEquals(1024, battery.getLargestWriteBytes());
  }
}
