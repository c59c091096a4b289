/** The battery protocol's client, for a battery or a hub. */
package com.rubicell.client.battery;
