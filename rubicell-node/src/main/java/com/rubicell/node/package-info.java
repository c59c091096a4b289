/** Starts a server process and wires the classes of its role. */
package com.rubicell.node;
