/** Payloads of the dispatch journal's entries. */
package com.rubicell.model.dispatch;
