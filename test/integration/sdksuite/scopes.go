//go:build integration

package sdksuite

func scopes(w *world) {
	a := w.agent()
	spawn := func(parent, name, service string, allow ...string) request {
		return request{Op: "spawn", Token: parent, Service: service, Key: name, Allow: allow}
	}
	mailer := a.decide(spawn(w.token, "mailer", externalService, "POST /mail/*")).Token
	heir := a.decide(spawn(mailer, "heir", externalService)).Token
	w.expect(a.decide(spawn(mailer, "wider", externalService, "POST /*")), "FORBIDDEN")
	w.expect(a.decide(spawn(mailer, "slip", externalService, "/mail")), "INVALID")
	for operation, want := range map[string]string{
		"POST /mail/send": "committed", "POST /keys": "FORBIDDEN", "send mail": "FORBIDDEN", "": "FORBIDDEN",
	} {
		for _, limited := range []string{mailer, heir} {
			effect := w.answered("key "+operation, 200)
			effect.Token, effect.Operation = limited, operation
			w.expect(a.decide(effect), want)
		}
	}
	// A commit names no call.
	filer := a.decide(spawn(w.token, "filer", atomicService, "POST /*")).Token
	w.expect(a.decide(request{Op: "commit", Token: filer, Service: atomicService, Key: "k"}), "FORBIDDEN")
	w.revoke()
}
