/** MQTT framing over TLS, for gateways and clients. */
package com.rubicell.mqtt;
