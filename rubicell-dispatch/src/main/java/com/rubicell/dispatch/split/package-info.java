/**
 * Divides a region's power among its batteries, and corrects it from metered output. Runs on the
 * dispatch leader.
 */
package com.rubicell.dispatch.split;
