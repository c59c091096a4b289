/** Linux scheduling parameters of a server's threads. */
package com.rubicell.node.scheduling;
