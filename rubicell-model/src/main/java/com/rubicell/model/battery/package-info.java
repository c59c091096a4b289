/** The battery protocol's payloads, and the rules that a battery follows. */
package com.rubicell.model.battery;
