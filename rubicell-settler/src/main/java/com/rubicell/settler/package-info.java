/** The settler node: replays each seal and publishes its statements. */
package com.rubicell.settler;
