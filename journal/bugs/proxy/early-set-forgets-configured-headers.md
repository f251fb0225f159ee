# A `service set` just after a proxy's first start kept half of a list

Status: fixed.

**Found by** a tester of the proxy. The earlier list of headers lacked the part from node.json, so a later edit of that file changed the earlier list too, and with it upstream keys.

**Cause.** A node reports its lists within 500 ms. A list that was replaced before then stood for whatever the node has at the time.

**Fix.** The first report fills in the lists that lack that part.

**Test.** `TestListsThatWereReplacedBeforeAProxyReportedGetItsPart`.
