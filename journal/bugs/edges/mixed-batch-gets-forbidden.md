# A good commit got `FORBIDDEN` because it shared a batch with another service's call

Status: fixed.

**Found by** a tester of edges. A Go client that reached only the URLs of `cluster.json` committed at two services at once, and up to 33 of 400 commits were refused for good.

**Cause.** A frame that mixes services names none. Those URLs are the services' own ports, which take every call of such a frame for their own service.

**Fix.** At a node's URL that the map does not list, the client ends a frame wherever the service changes, so that each frame names its service. Letting the port infer the service was rejected, since a token sent to the wrong port would then act at another service.

**Cost.** Such connections carry more frames in the same writes.

**Test.** test/cases/edges/mixed-batch-gets-forbidden.py.
