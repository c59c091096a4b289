/** An OpenADR 3.1 client (VEN), which keeps a cluster in step with a server's (VTN's) events. */
package com.rubicell.openadr;
