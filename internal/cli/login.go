package cli

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/oauth2"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/server/identity"
	"github.com/rootfence/rootfence/internal/server/relay"
)

// loginTimeout is how long a person has to sign in.
const loginTimeout = 10 * time.Minute

func newLoginCommand() *cobra.Command {
	var port uint16
	command := &cobra.Command{
		Use:   "login [TRUST]",
		Short: "Sign in with a browser, in place of an API key",
		Long: `Sign in with a browser, in place of an API key.

Open the link that this prints in a browser on the same machine. Later commands
with the same --cluster then act in your name, unless they are given an API key.
An operator must first have run "rootfence identity trust --sign-in".`,
		Example: "  rootfence login --cluster https://fence.example.com",
		Args:    cobra.MaximumNArgs(1),
	}
	cluster := addClusterFlags(command)
	command.Flags().Uint16Var(&port, "port", 0, "the port of 127.0.0.1 that the browser returns to (default any)")
	command.RunE = func(command *cobra.Command, args []string) error {
		dir, err := cluster.sessionDir()
		if err != nil {
			return err
		}
		signIn, err := chooseSignIn(command.Context(), cluster, strings.Join(args, ""))
		if err != nil {
			return err
		}
		config, grant, err := signInAt(command, signIn, port)
		if err != nil {
			return fmt.Errorf("cannot sign in at %s: %w", signIn.Issuer, err)
		}
		token, err := idTokenOf(grant)
		if err != nil {
			return err
		}
		caller, err := getCaller(command, &clusterFlags{cluster: cluster.cluster, key: token})
		if err != nil {
			return err
		}
		if err := dir.replace(command.Context(), func() error { return dir.save(config, grant) }); err != nil {
			return err
		}
		say(command.OutOrStdout(), "You are signed in as %s.", callerText(caller))
		if settings, _ := cluster.config(); settings.Key+settings.KeyFile != "" {
			say(command.ErrOrStderr(), "Commands will still use the key that you have given, in a variable or "+
				"in the cluster file. Remove it there to act in your own name.")
		}
		return nil
	}
	return command
}

func newLogoutCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "logout",
		Short:   "Delete this machine's tokens for a cluster",
		Example: "  rootfence logout --cluster https://fence.example.com",
		Args:    cobra.NoArgs,
	}
	cluster := addClusterFlags(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		dir, err := cluster.sessionDir()
		if err != nil {
			return err
		}
		if !dir.exists() {
			return errors.New("you are not signed in there; give the --cluster that you gave to `rootfence login`")
		}
		if err := dir.replace(command.Context(), func() error { return os.RemoveAll(string(dir)) }); err != nil {
			return err
		}
		say(command.OutOrStdout(), "You are signed out.")
		return nil
	}
	return command
}

func chooseSignIn(ctx context.Context, cluster *clusterFlags, trust string) (*apiv1.SignIn, error) {
	list, err := callCluster(ctx, cluster, apiv1.ClusterClient.ListSignIns, &apiv1.ListSignInsRequest{})
	if err != nil {
		return nil, err
	}
	var names []string
	for _, s := range list.SignIns {
		if s.Trust == trust || trust == "" && len(list.SignIns) == 1 {
			return s, nil
		}
		names = append(names, s.Trust)
	}
	if names == nil {
		return nil, errors.New("this cluster offers no sign-in; an operator adds one with " +
			"`rootfence identity trust --sign-in`")
	}
	return nil, fmt.Errorf("name the trust to sign in with: %s", strings.Join(names, " or "))
}

// signInAt runs the authorization code flow with PKCE. It asks the issuer itself for its endpoints,
// since a node may not have reached it yet.
func signInAt(command *cobra.Command, s *apiv1.SignIn, port uint16) (*oauth2.Config, *oauth2.Token, error) {
	ctx, cancel := context.WithTimeout(command.Context(), loginTimeout)
	defer cancel()
	web := relay.NewOutside(identity.FetchTimeout)
	defer web.Close()
	metadata, err := identity.Discover(ctx, web, s.Issuer)
	if err := cmp.Or(err, metadata.CheckSignIn()); err != nil {
		return nil, nil, err
	}
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", fmt.Sprintf("127.0.0.1:%d", port))
	if err != nil {
		return nil, nil, err
	}
	config := publicClient(s.ClientId, metadata.TokenURL)
	config.Endpoint.AuthURL, config.Scopes = metadata.AuthorizationURL, s.Scopes
	config.RedirectURL = fmt.Sprintf("http://%s/callback", listener.Addr())
	state, verifier := rand.Text(), oauth2.GenerateVerifier()
	options := []oauth2.AuthCodeOption{oauth2.S256ChallengeOption(verifier)}
	if slices.Contains(s.Scopes, "offline_access") { // OpenID Connect grants it only with consent.
		options = append(options, oauth2.ApprovalForce)
	}
	say(command.ErrOrStderr(), "Open this link to sign in:")
	say(command.ErrOrStderr(), "  %s", config.AuthCodeURL(state, options...))

	answer, err := awaitBrowser(ctx, listener, state)
	switch {
	case err != nil:
		return nil, nil, err
	case answer.Has("iss") && answer.Get("iss") != s.Issuer:
		return nil, nil, fmt.Errorf("the answer is from another issuer, %q", answer.Get("iss"))
	case answer.Get("code") == "":
		return nil, nil, fmt.Errorf("it refused: %q", cmp.Or(answer.Get("error_description"), answer.Get("error")))
	}
	grant, err := config.Exchange(web.ForOAuth(ctx), answer.Get("code"), oauth2.VerifierOption(verifier))
	return config, grant, err
}

// awaitBrowser returns the query with which the issuer sends the browser back. It closes the listener.
func awaitBrowser(ctx context.Context, listener net.Listener, state string) (url.Values, error) {
	answers := make(chan url.Values, 1)
	server := &http.Server{ReadHeaderTimeout: identity.FetchTimeout}
	server.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Query().Get("state") != state {
			http.Error(w, "This is not the sign-in that rootfence is waiting for.", http.StatusBadRequest)
			return
		}
		// The whole page is sent before the server is closed.
		const page = "You can close this tab, and return to the terminal.\n"
		w.Header().Set("Content-Length", strconv.Itoa(len(page)))
		fmt.Fprint(w, page)
		_ = http.NewResponseController(w).Flush()
		select {
		case answers <- r.URL.Query():
		default:
		}
	})
	go func() { _ = server.Serve(listener) }()
	defer server.Close()
	select {
	case answer := <-answers:
		return answer, nil
	case <-ctx.Done():
		return nil, fmt.Errorf("the browser did not come back: %w", ctx.Err())
	}
}
