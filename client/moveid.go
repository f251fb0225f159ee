package client

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"net/http"
	"net/url"
	"strings"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/wire/framing"
)

var errOtherMove = errors.New("its moveId is not this client's, so one of the two belongs to a copy of the cluster, " +
	"or lacks its files from the last `node set-address --offline`")

func (c *Client) checkMoveID(answer *apiv1.GetMapResponse) error {
	if c.moveID != nil && answer.MoveId != *c.moveID {
		return errOtherMove
	}
	return nil
}

// askMoveID checks the server before the connection carries any call. The client compares, and not the server,
// since the original of a copy may run a release that knows nothing of moves.
func (c *Client) askMoveID(conn net.Conn, u *url.URL) error {
	if c.moveID == nil {
		return nil
	}
	question := fmt.Sprintf(`{"knownVersion":"%d"}`, uint64(math.MaxUint64))
	request := &http.Request{
		Method: http.MethodPost, URL: &url.URL{Path: apiv1.Cluster_GetMap_FullMethodName}, Host: u.Host,
		Header: http.Header{"Content-Type": {"application/json"}},
		Body:   io.NopCloser(strings.NewReader(question)), ContentLength: int64(len(question)),
	}
	if err := request.Write(conn); err != nil {
		return err
	}
	// The buffer takes only this answer, since the server says nothing more until it is asked.
	response, err := http.ReadResponse(bufio.NewReader(io.LimitReader(conn, framing.MaxReply)), request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil {
		return err
	}
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("it answered %q", response.Status)
	}
	answer := &apiv1.GetMapResponse{}
	if err := (protojson.UnmarshalOptions{DiscardUnknown: true}).Unmarshal(body, answer); err != nil {
		return err
	}
	return c.checkMoveID(answer)
}
