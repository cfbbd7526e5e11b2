# S7: an indented intermediate certificate was dropped

**Found by** an independent model-run test of the certificate reload.

**Symptom.** A daemon logged that it had loaded the file, and served the certificate without its issuer.

**Cause.** OpenSSL takes everything before a `BEGIN` marker at the start of a line for a comment. Indentation, a byte order mark after an empty line,
a quotation prefix or a damaged marker hid the whole block.

**Fix.** Leading whitespace and byte order marks are removed from each line, of the key too. If the file has more `END CERTIFICATE` lines than loaded
certificates, the error says so, and a reload keeps the previous chain. A block stays a comment if either marker starts with `#`, `;` or `/`, because refusing it could stop a
daemon at its upgrade. The first version accepted only `#` on the `END` line, which an independent model-run test found.

**Tests.** `CertificateChainTest`.

**Cost.** None.
