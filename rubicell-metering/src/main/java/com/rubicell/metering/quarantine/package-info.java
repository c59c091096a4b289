/** Keeps the readings that a hub may not report yet, until an import gives it their battery. */
package com.rubicell.metering.quarantine;
