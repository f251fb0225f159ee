# A URL in a body can lead a client to send its token elsewhere

Status: assumed. A second reading is below.

Found by a tester of the proxy. A client with its token as a default header follows a `next` link in a body, and so sends the token past the proxy.

**Why the proxy cannot prevent it.** It is no party to the second request. All that it controls is the first answer, which it can pass, change or withhold.

Take two answers with the same bytes, `{"next": "https://api.example/items?page=2"}`. One is a page of a list. The other is a document that an agent stored, and reads back to edit.
The proxy cannot tell them apart, so it must treat them alike.

| treatment | result |
|---|---|
| pass it | The client may follow the link with its token |
| rewrite it to lead to the proxy | The document is silently wrong, and its next save stores the proxy's address. Lengths, ranges and signatures over the body break too |
| withhold it | Nearly every answer of a usual API has a URL of its own, so the proxy is of no use |

A link to a third host, such as a presigned download, has no address at the proxy at all. It must reach the client to be of use, and the client then decides what it sends there.

Binding a token to its holder's connection would make a copy useless. But the proxy is for unchanged HTTP clients, which can only send a fixed header.

So the guard belongs in the client: send the token only to the proxy's origin.

## A second reading

These attempts to refute the argument failed:

| attempt | why it fails |
|---|---|
| Rewrite links on the way out, and rewrite them back in request bodies | The agent's document is still wrong while it holds it: its hash differs, and so does any copy that it stores elsewhere. A link to a third host has nothing to be rewritten to |
| Rewrite only the fields that the owner names | That is an option, and it covers no third host. The default must still treat the two answers alike |
| Send every URL, third hosts included, through the proxy | That changes stored documents too, and lets an agent reach any host from the proxy's network |
| Bind the token to the client's address or certificate | The token still leaves. Agents behind one balancer share an address, and a certificate is a change of the client |
| Change the token with each answer | An unchanged client sends one fixed value |
| Act as a forward proxy, which sees the next request | Only a client that is set up for it goes there, and a tunnel hides its headers |

Each attempt either changes the bytes of an answer that may be data, or changes the client. So the argument stands.

One attempt did give something. A client sends the user of a URL only with that URL, and the proxy now [takes a token from Basic authentication](../../token-in-place-of-key.md).
So a client with `https://TOKEN@proxy.example` as its base URL sends no token with a link that it follows, and needs no SDK.

**Tests of the best that is possible.** `TestProtectedHTTPSendsTheTokenOnlyToTheProxy` and `TestATokenInTheProxysURLFollowsNoLinkInABody`.
