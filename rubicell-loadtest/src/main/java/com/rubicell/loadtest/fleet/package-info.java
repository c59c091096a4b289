/** Simulated batteries on real connections. */
package com.rubicell.loadtest.fleet;
