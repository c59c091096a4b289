/** The dispatch node's registry of batteries and regions, and its imports. */
package com.rubicell.dispatch.fleet;
