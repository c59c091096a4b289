/** Tests a device against the battery protocol with a scripted gateway. */
package com.rubicell.loadtest.conformance;
