/** The deterministic simulation of a whole cluster under faults. No distribution contains it. */
package com.rubicell.simulation;
