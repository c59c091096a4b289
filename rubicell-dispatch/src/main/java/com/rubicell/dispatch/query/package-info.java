/** Answers queries on the dispatch leader, and stores the event feed. */
package com.rubicell.dispatch.query;
