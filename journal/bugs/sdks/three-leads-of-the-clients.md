# Three wrong answers that testers of the clients had only read

Status: fixed.

| where | how it showed | cause | fix | test |
|---|---|---|---|---|
| the gateway | `tasks/update` with a used key and another answer got the first one's replay, and never reached the server | `inputResponses` is left out of a digest, so that a call which is sent again with its input is the same effect. Here the input is the effect | That method's digest has it. A retry across the upgrade gets `KEY_REUSED` | `TestTasks` ("a key stands for one answer to it") |
| the Go client | `CreateKey` with no secret, if retried, called the name taken by the key that it had made, whose secret was lost | The node drew a secret for each attempt | The client draws it once | `TestAKeysSecretIsDrawnBeforeItsFirstAttempt` |
| Python | `protected_opener` put the token on a request to `proxy.example%23.other.example` | urllib decodes the host, and what followed the `#` was dropped as a fragment | A URL with a `#` is malformed | `test_a_host_that_only_begins_as_the_proxys_gets_no_token` |
