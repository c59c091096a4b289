/** A server's event loop, its links to other nodes and its admin port. */
package com.rubicell.transport;
