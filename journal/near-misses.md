# Input that nearly means something

Each of these took a slip for a request, and answered with status 0.

## A flag as another flag's value

`revoke run-1 --yes --reason $WHY --dry-run`, with `WHY` unset, revoked the root for the reason "--dry-run". The parser takes the next word as the value, whatever it is. An earlier fix refused only empty values, which needs quotes.

| option | result |
|---|---|
| Check `--reason` and `--note` | Every flag with a value has the fault |
| Refuse a value that is one of the command's flags | It misses `--dryrun`, which would otherwise have been an error, and `--lock-file $UNSET -- server` |
| Refuse every value that begins with a dash | It refuses `--from -` and a reason such as "-5 refunds" |
| Before parsing, refuse a separate value that is `--`, has the form of a long flag, or is made of the command's short flags | Chosen. `--reason=--dry-run` still gives that text |

The check is in `Main`, because a subcommand's own hook would replace one on the root. Its error leaves out what follows `=`, which may be a key. `TestNoFlagTakesAnotherFlagAsItsValue` tries every flag of every command.
A second reading got `-dry-run` through, and the same word with the long dash that an editor makes of two. A flag's name after any dashes is now refused too.
No check can see `--reason $WHY run-1 run-2`, which is spelt like a reason and one root. The preview and the report name the roots that were taken.

## A filter that names nothing

`audit --action revoked`, `audit --actor oncall` and `root list --issuer Operator` printed an empty list, which a reader takes for "this never happened". Trying every filter on a cluster showed the same of `permit list --root`,
and of a period that ends before it begins. `root list --state ""` listed everything, and `permit amend --service crm,CRM` would pass over the second name. The nodes already refused an unknown state, service or carrier.

The command checks a name only when the list is empty. So a list with rows costs nothing, and a key from before a restore or an action of a newer program still finds its events. The nodes could not do it that way, since they see one page at a time.
A revoker may not list keys, and a restored cluster lacks the old names, so those two get a warning. Labels are free text, and get a hint if a live root has similar ones.
`TestAuditKnowsEveryActionThatIsRecorded` holds the list of actions against the literals in the nodes' code.

## Roots beyond a limited key

A key with `revoker:ci,auditor` revoked by a label that only another issuer's live root had. The search passed over that root, a second listing found it, and the command said that it "was revoked by" nobody.
With roots of both issuers it said "1 of 1". Comparing two listings would race with other revokes, and delay the cuts. So `ListRoots` counts what it passes over, in the same read, for a key that may see those roots anyway.
`revoke`, `suspend` and the console print the count. The status stays 0 if the key's own roots have stopped, as it is for a key that is no auditor and must learn nothing.

## A handler in capitals

`"handler": "HTTP"` was taken for the user's own code, and made an atomic service, which is fixed for its life. `init` and `service add` now refuse a name that is a stock handler's but for case, punctuation or width, and `https`.
A node does not check this at its start, since an existing service may have code with such a name.

The handler also decides `listener`. That switch has no figure to weigh: it opens one more port on each of a service's nodes, and only a handler that serves HTTP can use one. So `http` turns it on, and it is otherwise off.
