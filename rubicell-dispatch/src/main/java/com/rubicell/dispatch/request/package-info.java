/** Requests to the dispatch leader, its replies, and the client that other nodes use. */
package com.rubicell.dispatch.request;
