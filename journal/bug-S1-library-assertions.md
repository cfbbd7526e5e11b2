# S1: assertions of libraries ended a daemon

**Found by** independent model-run tests of the clients and of the platform assumptions. An empty chunked body in three segments
aborted a gateway, without a key. `racks = ['a',}` or a lone `[` in a config file aborted any process.

**Cause.** The release build has no `NDEBUG`. Beast 1.81 asserts that a repeated final chunk has 5 bytes, which is false if it is also
the first. toml++ asserts on a character that it would report as an error a few lines later.

**Fix.** The HTTP parser is compiled with `BOOST_DISABLE_ASSERTS`, and `config/toml.h` makes `TOML_ASSERT` empty. `NDEBUG` was
rejected, because toml++ then turns these assertions into compiler assumptions. A special case for `0\r\n\r` would have left
the next wrong assertion.

That also hid every true assertion of Beast. The parser now withholds a chunked body until it has 5 bytes, and any other failed assertion
throws, which rejects only its request.

**Tests.** Each of these aborted before: `HttpTest.StoresAnEmptyChunkedBodyThatArrivesByteByByte`;
`HttpParserTest.SegmentationChangesNoShortChunkedBody`, which compares 98,304 bodies whole and byte by byte; and
`ConfigFileTest.EveryTypoIsAcceptedOrNamesItsLine`. They also run under ASan and UBSan, which would show an assertion that had
guarded memory.

**Cost.** None.
