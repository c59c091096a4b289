/** Simulated time, network and disks, and access to outside programs, for tests. */
package com.rubicell.testkit;
