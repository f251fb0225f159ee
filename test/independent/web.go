package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"math/rand/v2"
	"net/http"
	"syscall"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/reason"
)

// post makes one attempt at one node, as plain JSON, without the product's client.
func (s *site) post(ctx context.Context, n *node, key, method, service string, request, reply proto.Message) error {
	body, err := protojson.Marshal(request)
	if err != nil {
		return reason.Invalid.Errorf("%v", err)
	}
	post, err := http.NewRequestWithContext(ctx, http.MethodPost, n.url+"/rootfence.v1."+method, bytes.NewReader(body))
	if err != nil {
		return reason.Invalid.Errorf("%v", err)
	}
	post.Header.Set("Content-Type", "application/json")
	post.Header.Set("Authorization", "Bearer "+key)
	if service != "" {
		post.Header.Set("Rootfence-Service", service)
	}
	response, reused, err := doReusing(s.web, post)
	if errors.Is(err, syscall.ECONNREFUSED) {
		return reason.Unavailable.Errorf("%v", err)
	} else if err != nil {
		return err
	}
	defer response.Body.Close()
	if body, err = io.ReadAll(response.Body); err != nil {
		return err
	}
	if response.StatusCode == http.StatusOK {
		if n.isEdge && reused {
			s.count(edgeCallsCount, 1)
		}
		return protojson.Unmarshal(body, reply)
	}
	var failure struct {
		Details []struct{ Debug json.RawMessage }
	}
	detail, said := &apiv1.Error{}, response.Header.Get("Rootfence-Reason")
	if json.Unmarshal(body, &failure) != nil || len(failure.Details) == 0 ||
		protojson.Unmarshal(failure.Details[0].Debug, detail) != nil || detail.Reason != said {
		s.flag(reasonsFit, "%s at %s failed with the reason %q and the body %s", method, n.name, said, body)
		return errors.New(string(body))
	}
	return &reason.Error{Reason: reason.Reason(said), Message: n.name + ": " + detail.Message,
		Revocations: detail.Revocations, Rebound: detail.Rebound}
}

func (s *site) askAuthority(ctx context.Context, method string, request, reply proto.Message) error {
	return s.askWithKey(ctx, s.cluster.File.OperatorKey, method, request, reply)
}

func (s *site) askWithKey(ctx context.Context, key, method string, request, reply proto.Message) error {
	nodes := s.nodesOf(authority)
	return s.post(ctx, s.orEdge(nodes[rand.IntN(len(nodes))], ""), key, "Authority/"+method, "", request, reply)
}

func (s *site) commitJSON(ctx context.Context, n *node, service string,
	request *apiv1.CommitRequest) (*apiv1.CommitResponse, error) {
	reply := &apiv1.CommitResponse{}
	return reply, s.post(ctx, s.orEdge(n, service), s.cluster.File.OperatorKey, "Sink/Commit", service, request, reply)
}

func (s *site) ready(n *node) error {
	response, err := s.web.Get(n.url + "/readyz")
	if err != nil {
		return err
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	if err == nil && response.StatusCode != http.StatusOK {
		return errors.New(string(text))
	}
	return err
}
