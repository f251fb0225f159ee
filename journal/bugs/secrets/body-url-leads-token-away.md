# A URL in a body can lead a client to send its token elsewhere

Status: open.

Found by a tester of the proxy. This is open. A client with its token as a default header follows a `next` link in a body, and so sends the token past the proxy.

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

So the guard belongs in the client: send the token only to the proxy's origin. test/cases/proxy/body-url-leads-token-away.py shows the leak.
