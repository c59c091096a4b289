/** The dispatch node's registry of batteries and regions, their capacities, and its imports. */
package com.rubicell.dispatch.fleet;
