/** A metering node's deduplication and commit of readings, and the gateways' uploader. */
package com.rubicell.metering;
