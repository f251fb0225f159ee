# The manual's nginx configuration refused a large identity token

Status: fixed.

**Found by** a tester of HTTP clients. A token of 11 kB got 400 from nginx.

**Cause.** The cluster accepts 12 KiB, and nginx's default for a header is 8 KiB.

**Fix.** The example has `large_client_header_buffers 4 16k`, and the manual states the limit.

**Test.** [The case](../../../test/cases/reports/nginx-example-refuses-large-token.py).
