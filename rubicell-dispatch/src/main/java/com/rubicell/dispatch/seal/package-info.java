/** Collects the shards' cuts and seals periods. Runs on the dispatch leader. */
package com.rubicell.dispatch.seal;
