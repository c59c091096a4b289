/** The messages between dispatch nodes and gateways, and the times that both assume. */
package com.rubicell.dispatch.delivery.message;
