/** Payloads of the metering journals' entries. */
package com.rubicell.model.reading;
