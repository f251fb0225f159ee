// Command http is a small orders API for docs/guides/http.md to protect.
//
// It prints its URL, and trusts the bearer key in $ORDERS_KEY. Only attempts.go knows
// of rootfence, and it is optional: it gives the proxy a resolver.
package main

import (
	"crypto/subtle"
	"encoding/json"
	"fmt"
	"log"
	"net"
	"net/http"
	"os"
	"sync"
	"time"
)

type order struct {
	ID   int    `json:"id"`
	Item string `json:"item"`
}

// shop stands in for a database.
type shop struct {
	mu     sync.Mutex
	orders []order
}

func (s *shop) create(w http.ResponseWriter, r *http.Request) {
	var made order
	if json.NewDecoder(r.Body).Decode(&made) != nil || made.Item == "" {
		http.Error(w, `send {"item": "NAME"}`, http.StatusBadRequest)
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	made.ID = len(s.orders) + 1
	s.orders = append(s.orders, made)
	reply(w, http.StatusCreated, made)
}

func (s *shop) list(w http.ResponseWriter, _ *http.Request) {
	s.mu.Lock()
	defer s.mu.Unlock()
	reply(w, http.StatusOK, s.orders)
}

func reply(w http.ResponseWriter, status int, value any) {
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(status)
	_ = json.NewEncoder(w).Encode(value)
}

// crashOnRequest does the request, and with "?crash" then drops the connection, so that its answer is lost.
func crashOnRequest(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		next.ServeHTTP(w, r)
		if r.URL.Query().Has("crash") {
			panic(http.ErrAbortHandler)
		}
	})
}

func requireKey(key string, next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if subtle.ConstantTimeCompare([]byte(r.Header.Get("Authorization")), []byte("Bearer "+key)) != 1 {
			http.Error(w, "the key is wrong", http.StatusUnauthorized)
			return
		}
		next.ServeHTTP(w, r)
	})
}

func main() {
	key := os.Getenv("ORDERS_KEY")
	if key == "" {
		log.Fatal("ORDERS_KEY is not set; set it to the key that callers must have")
	}
	s, api := &shop{orders: []order{}}, http.NewServeMux()
	api.HandleFunc("POST /orders", startsNoJob(s.create))
	api.HandleFunc("GET /orders", startsNoJob(s.list))

	record, routes := newAttempts(), http.NewServeMux()
	routes.Handle("/", crashOnRequest(record.track(api)))
	routes.HandleFunc("POST /resolve", record.resolve)

	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		log.Fatal(err)
	}
	fmt.Printf("http://%s\n", listener.Addr())
	server := &http.Server{ReadTimeout: time.Minute, Handler: requireKey(key, routes)}
	log.Fatal(server.Serve(listener))
}
