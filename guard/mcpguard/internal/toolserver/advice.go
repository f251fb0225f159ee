package toolserver

import (
	"errors"
	"fmt"
	"net/http"
)

// advice says what an operator should do about a first contact that has failed.
func advice(err error) string {
	refusal, _ := errors.AsType[statusError](err)
	switch status := refusal.status; {
	case status >= http.StatusMultipleChoices && status < http.StatusBadRequest && refusal.location != "":
		return fmt.Sprintf("it redirects to %.300q, and the gateway follows no redirect; "+
			"if that is the server, give its URL as --upstream", refusal.location)
	case status == http.StatusUnauthorized, status == http.StatusForbidden:
		return "give the headers that it wants in --credential-file"
	case status == http.StatusNotFound, status == http.StatusMethodNotAllowed:
		return "give --upstream the URL of its Streamable HTTP endpoint, which often ends in /mcp, and not an /sse one"
	}
	return "check that it runs and speaks MCP"
}

// locationOf returns where an answer redirects to, without the secrets that its URL may have, or "".
func (e *endpoint) locationOf(response *http.Response) string {
	location, err := response.Location()
	if err != nil {
		return ""
	}
	location.User, location.RawQuery, location.Fragment = nil, "", ""
	return string(e.upstream.Mask([]byte(location.String())))
}
