/**
 * The api node's HTTPS server: authentication, routing, limits and access to the dispatch leader.
 */
package com.rubicell.api;
