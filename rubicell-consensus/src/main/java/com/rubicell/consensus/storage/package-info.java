/** A replica's log segments, snapshots and metadata on disk. */
package com.rubicell.consensus.storage;
