/** The dispatch node's journaled prices and baselines. */
package com.rubicell.dispatch.market;
