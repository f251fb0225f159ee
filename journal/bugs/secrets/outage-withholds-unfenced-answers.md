# In observe mode, a service without a secret loses its answers while most sinks are away

Status: fixed.

**Found by** a tester of the proxy's fixes. Two of three sinks were paused during a request without a token, and its 201 became 424. Release 0.6.0 passed it.

**Cause.** [An answer could show a service's first secret](open-stream-shows-first-secret.md), so such answers now need news from the witnesses.

**Fix.** A proxy without news cannot tell paused sinks from a partition, behind which the others have begun to send a first secret. The control group can, since a secret is recorded before it is sent.
So from cluster version 7, a proxy that has no secret and no news asks the control group after each read, and passes the text on if the record is empty. A credential that is too short to be recorded has a fixed stand-in recorded for it.

**Cost.** In such an outage the first answer waits 5 s or more, and each read asks the control group's leader. A service's first short secret now needs the control group, as a long one does.
An edge of 0.6.0 records no stand-in, so only the witnesses protect a first short secret that it alone sends.

**Tests.** [The case](../../../test/cases/proxy/outage-withholds-unfenced-answers.py), and `TestAProxyWithoutWitnessesPassesAnswersUntilAnySecretIsSent`.
