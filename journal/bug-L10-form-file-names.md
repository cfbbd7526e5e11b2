# L10: file names with a quote overwrote each other

**Found by** an independent model-run test of the clients. `12" single.wav` and `7" single.wav`, sent with `\"`, were both stored as `inbox/`.

**Cause.** The value ended at the escaped quote. Its last character, the backslash, then counted as a path separator.

**Fix.** `find_header_parameter` decodes a quoted string with its escapes. Only if that gives no well-formed value does it take
backslashes literally, as browsers send them. A value that is neither gets 400, and so does a name that ends with a separator if the
key uses `${filename}`. The proposed rule, that `\"` is an escape unless `;` follows, fails for `a";b`.

An independent model-run test then found the same effect for `filename*=` and for a space before the quote. Both are decoded now.

**Test.** `FormUploadTest.FileNameKeepsEscapedQuotes`.

**Cost.** A name with an unescaped quote, which was cut there, is now refused.

An independent model-run fault test later noticed that `Content-Disposition` kept `${filename}` literally. It is now substituted there too.
`FormUploadTest.SubstitutesTheFileNameInContentDisposition` failed before.
