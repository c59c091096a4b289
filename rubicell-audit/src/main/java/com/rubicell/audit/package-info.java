/** The unattended auditor, which downloads and verifies each new statement. */
package com.rubicell.audit;
