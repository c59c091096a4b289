package com.rubicell.mqtt;

import static org.junit.jupiter.api.Assertions.assertTrue;

import io.netty.handler.ssl.OpenSsl;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

class TlsPrefetcherTest {
  @Test
  @EnabledOnOs(value = OS.LINUX, architectures = "amd64")
  void knowsTheLayoutOfTheBundledLibrary() {
    OpenSsl.ensureAvailability();
    assertTrue(
        TlsPrefetcher.isLayoutKnown(),
        "netty-tcnative has changed: check the offsets in TlsPrefetcher, and update its version");
  }
}
