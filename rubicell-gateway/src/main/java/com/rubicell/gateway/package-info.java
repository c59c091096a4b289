/** The gateway's MQTT server: connections, reports, backlog credit and socket writes. */
package com.rubicell.gateway;
