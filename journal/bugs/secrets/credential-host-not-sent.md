# A Host line in the credential file was never sent

Status: fixed.

Found by a tester of the proxy. Go takes the host from the request and ignores the header, so effects went to the server's default site.

**Fix.** The line sets the request's host. **Cost.** A file that had such a line by mistake now has it sent. **Test.** `TestAnAnswersHeadIsTrueOfItsBody`.
