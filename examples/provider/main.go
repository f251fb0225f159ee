// Command provider stands in for an identity provider in a rehearsal. It prints its URL, which is also its issuer.
// GET /keys has its public key, and POST /sign?typ=TYPE turns any claims into a signed token.
package main

import (
	"crypto/rand"
	"crypto/rsa"
	"encoding/json"
	"fmt"
	"log"
	"net"
	"net/http"
	"time"

	"github.com/go-jose/go-jose/v4"
	"github.com/go-jose/go-jose/v4/jwt"
)

func main() {
	key, err := rsa.GenerateKey(rand.Reader, 2048)
	if err != nil {
		log.Fatal(err)
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		log.Fatal(err)
	}
	issuer := "http://" + listener.Addr().String()
	fmt.Println(issuer)

	http.HandleFunc("GET /keys", func(w http.ResponseWriter, _ *http.Request) {
		_ = json.NewEncoder(w).Encode(jose.JSONWebKeySet{Keys: []jose.JSONWebKey{{Key: key.Public()}}})
	})
	http.HandleFunc("POST /sign", func(w http.ResponseWriter, r *http.Request) {
		token, err := sign(key, issuer, r)
		if err != nil {
			http.Error(w, err.Error(), http.StatusBadRequest)
			return
		}
		fmt.Fprint(w, token)
	})
	server := &http.Server{ReadTimeout: 10 * time.Second}
	log.Fatal(server.Serve(listener))
}

func sign(key *rsa.PrivateKey, issuer string, r *http.Request) (string, error) {
	var claims map[string]any
	if err := json.NewDecoder(r.Body).Decode(&claims); err != nil {
		return "", err
	}
	options := new(jose.SignerOptions).WithType(jose.ContentType(r.URL.Query().Get("typ")))
	signer, err := jose.NewSigner(jose.SigningKey{Algorithm: jose.RS256, Key: key}, options)
	if err != nil {
		return "", err
	}
	usual := jwt.Claims{Issuer: issuer, ID: rand.Text(), IssuedAt: jwt.NewNumericDate(time.Now())}
	return jwt.Signed(signer).Claims(usual).Claims(claims).Serialize()
}
