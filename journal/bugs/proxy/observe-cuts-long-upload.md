# In observe mode an upload was cut off after 30 s

Status: fixed.

Found by a tester of the proxy. Only a request with a token had its deadline renewed while its body flowed.

**Fix.** One without a token has too, and the upstream's timeout counts from its last byte. **Cost.** None. **Test.** `TestObserveModeLetsAnUploadFlowOn`.
