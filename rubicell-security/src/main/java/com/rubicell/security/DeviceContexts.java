package com.rubicell.security;

/**
 * The server contexts of a gateway's MQTT port.
 *
 * @param rsa for a client that offers only RSA cipher suites; {@code ecdsa} if the gateway has no
 *     RSA certificate
 */
public record DeviceContexts(DeviceContext ecdsa, DeviceContext rsa) {}
