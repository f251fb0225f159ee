# An empty scope was no limit at all

Status: fixed.

A tester who followed the guides passed `allow=[]`, as an orchestrator does that has computed no rights. The carrier got its parent's whole scope.

**Cause.** The wire cannot tell an empty list from none, and the clients used the empty list as their default.

**Fix.** The default is now "not given", and all three clients refuse a list that is given and empty. In Go that is a slice that is empty and not nil.
A nil slice and the raw API still mean the parent's scope, since protobuf leaves a node nothing to see.

**Cost.** A program that passed an empty list for "no scope" must leave it out. **Test.** The scopes of sdk/vectors/errors.json, in each language.
