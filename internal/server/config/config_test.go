package config_test

import (
	"bytes"
	"encoding/base64"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"github.com/rootfence/rootfence/certificate"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/server/config"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/test/must"
	"github.com/rootfence/rootfence/token"
)

// described has machines in three zones, and two services with nodes of their own.
func described(machines int) config.Description {
	d := config.Description{
		DataDir:  "data",
		Services: []config.ServiceDescription{{Name: "payments"}, {Name: "mail", External: true, Isolated: true}},
	}
	for i := range machines {
		d.Machines = append(
			d.Machines,
			config.Machine{Host: fmt.Sprintf("192.0.2.%d", i+1), Zone: fmt.Sprint("zone-", i%3), Cores: 8},
		)
	}
	return d
}

func written(t *testing.T, d config.Description) (dir string, plan *config.Plan) {
	t.Helper()
	dir, plan = t.TempDir(), must.Get(config.Generate(d))
	if err := plan.Write(dir); err != nil {
		t.Fatal(err)
	}
	return dir, plan
}

func wantError(t *testing.T, err error, parts ...string) {
	t.Helper()
	for _, part := range parts {
		if err == nil || !strings.Contains(err.Error(), part) {
			t.Errorf("got the error %v, want one with %q", err, part)
		}
	}
}

func spread[K comparable](counts map[K]int) int {
	values := slices.Collect(maps.Values(counts))
	return slices.Max(values) - slices.Min(values)
}

func TestPlacementSpreadsReplicasAndLeaders(t *testing.T) {
	for _, c := range []struct{ machines, services, nodes, partitions int }{
		{3, 12, 3, 1}, {3, 2, 3, 7}, {6, 4, 6, 6}, {9, 5, 9, 0}, {30, 12, 18, 18}, {36, 12, 3, 1},
	} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			d := described(c.machines)
			d.Services = nil
			for i := range c.services {
				d.Services = append(
					d.Services,
					config.ServiceDescription{
						Name: fmt.Sprint("s", i), External: true, Nodes: c.nodes, Partitions: c.partitions,
					},
				)
			}
			plan := must.Get(config.Generate(d))
			onMachine, addresses := map[string]int{}, map[string]bool{}
			leaders, replicas := map[string]map[uint64]int{}, map[string]map[uint64]int{}
			for _, n := range plan.Nodes {
				if n.Authority && n.Runtime.HugePages != (c.services >= 4) {
					t.Errorf("%s has the runtime settings %+v", n.Name, n.Runtime)
				}
				onMachine[n.Host]++
				addresses[n.Listen], addresses[n.PeerListen] = true, true
				pool := strings.Join(n.ServiceNames(), "")
				if leaders[pool] == nil {
					leaders[pool], replicas[pool] = map[uint64]int{}, map[uint64]int{}
				}
				leaders[pool][uint64(n.ID)], replicas[pool][uint64(n.ID)] = 0, 0
			}
			if len(addresses) != 2*len(plan.Nodes) || len(onMachine) != c.machines || spread(onMachine) > 1 {
				t.Errorf("%d nodes have %d addresses, and are on these machines: %v",
					len(plan.Nodes), len(addresses), onMachine)
			}
			zoneLeaders := map[string]int{}
			for _, g := range plan.Map.Groups[1:] {
				zones := map[string]bool{}
				for _, id := range g.Members {
					zones[plan.Map.Nodes[id-1].Zone] = true
					replicas[g.Service][id]++
				}
				if len(zones) != config.Replicas {
					t.Errorf("%s is in the zones %v", g.Name, zones)
				}
				leaders[g.Service][g.Members[0]]++
				zoneLeaders[plan.Map.Nodes[g.Members[0]-1].Zone]++
			}
			for pool := range leaders {
				if spread(leaders[pool]) > 1 || spread(replicas[pool]) > 1 {
					t.Errorf("the nodes of %q have these leaders %v and replicas %v",
						pool, leaders[pool], replicas[pool])
				}
			}
			if len(zoneLeaders) != 3 || spread(zoneLeaders) > 1 {
				t.Errorf("the zones have these leaders: %v", zoneLeaders)
			}
		})
	}
}

func TestMachinesRunOnlyWhatTheyList(t *testing.T) {
	d := described(6)
	for i := range d.Machines {
		d.Machines[i].Runs = [][]string{{"authority"}, {"payments", "mail"}}[i/3]
	}
	for _, n := range must.Get(config.Generate(d)).Nodes {
		if onFirstThree := n.Host <= "192.0.2.3"; onFirstThree != n.Authority {
			t.Errorf("%s is on %s", n.Name, n.Host)
		}
		if n.Runtime.MaxProcs != 0 {
			t.Errorf("%s is capped at %d threads", n.Name, n.Runtime.MaxProcs)
		}
	}
}

func TestTheAuthoritySpreadsOverTheMachines(t *testing.T) {
	for _, c := range []struct {
		machines, shards int
		colocate         bool
		want             int
	}{
		{1, 0, false, 3}, {3, 0, false, 3}, {6, 0, false, 6}, {30, 0, false, 12},
		{6, 1, false, 3}, {6, 4, false, 4}, {30, 20, false, 20}, {6, 0, true, 3},
	} {
		d := described(c.machines)
		d.Shards, d.Colocate, d.Services = c.shards, c.colocate, d.Services[:1]
		plan, hosts := must.Get(config.Generate(d)), map[string]bool{}
		authority := slices.DeleteFunc(plan.Nodes, func(n *config.Placement) bool { return !n.Authority })
		for _, n := range authority {
			hosts[n.Host] = true
		}
		if len(authority) != c.want || len(hosts) != min(c.want, c.machines) {
			t.Errorf("%+v has %d authority nodes, on %v", c, len(authority), hosts)
		}
	}
}

func TestBadDescriptions(t *testing.T) {
	for want, change := range map[string]func(*config.Description){
		"only 2 of the 3 zones":        func(d *config.Description) { d.Machines[2].Zone = d.Machines[0].Zone },
		"listed twice; list each":      func(d *config.Description) { d.Machines[1].Host = d.Machines[0].Host },
		"only one is on loopback":      func(d *config.Description) { d.Machines[1].Host = "localhost" },
		"with no port":                 func(d *config.Description) { d.Machines[0].Host = "a.example:80" },
		"others can reach":             func(d *config.Description) { d.Machines[0].Host = "0.0.0.0" },
		`runs "paymnets"`:              func(d *config.Description) { d.Machines[0].Runs = []string{"paymnets"} },
		`"mail" is listed twice`:       func(d *config.Description) { d.Services[0].Name = "mail" },
		"is not allowed":               func(d *config.Description) { d.Services[0].Name = "../up" },
		"is reserved":                  func(d *config.Description) { d.Services[0].Name = "authority" },
		`nodes of "payments" is 2`:     func(d *config.Description) { d.Services[0].Nodes = 2 },
		"shards is -1":                 func(d *config.Description) { d.Shards = -1 },
		"a port from 1 to 65535":       func(d *config.Description) { d.FirstPort = 65534 },
		"dataDir, machines or service": func(d *config.Description) { d.Services = nil },
		`"east" and "East" differ only`: func(d *config.Description) {
			d.Machines[0].Zone, d.Machines[1].Zone = "east", "East"
		},
		`"a b" and "a\u00a0b" differ only`: func(d *config.Description) {
			d.Machines[0].Zone, d.Machines[1].Zone = "a b", "a\u00a0b"
		},
		`"us-east" and "us_east." differ`: func(d *config.Description) {
			d.Machines[0].Zone, d.Machines[1].Zone = "us-east", "us_east."
		},
		`"east ", with a space`:          func(d *config.Description) { d.Machines[2].Zone = "east " },
		`dataDir is " /var/lib", with a`: func(d *config.Description) { d.DataDir = " /var/lib" },
		`is "HTTP"; write "http"`:        func(d *config.Description) { d.Services[0].Handler = "HTTP" },
		`is "http."; write "http"`:       func(d *config.Description) { d.Services[0].Handler = "http." },
		`ttp"; write "http"`:             func(d *config.Description) { d.Services[0].Handler = "\uff48ttp" },
		"no shell expands":               func(d *config.Description) { d.DataDir = "~/data" },
		`credentialFile of "payments" is`: func(d *config.Description) {
			d.Services[0].CredentialFile = "/etc/key\u200b"
		},
		`"10.0.0.300" is no IP address`: func(d *config.Description) { d.Machines[0].Host = "10.0.0.300" },
		`"10.0.1" is no IP address`:     func(d *config.Description) { d.Machines[0].Host = "10.0.1" },
		`"a" and "A" are one machine`: func(d *config.Description) {
			d.Machines[0].Host, d.Machines[1].Host = "a", "A"
		},
		`"fd00:0::1" are one machine`: func(d *config.Description) {
			d.Machines[0].Host, d.Machines[1].Host = "fd00::1", "fd00:0::1"
		},
		"no service would run on them": func(d *config.Description) { d.SinkNodes = 3 },
		"sinkNodes is 2":               func(d *config.Description) { d.SinkNodes, d.Services[1].Isolated = 2, false },
		`"mail" is isolated, but`:      func(d *config.Description) { d.Colocate = true },
		"names of the shared ones": func(d *config.Description) {
			d.Services[0].Name, d.Services[1].Isolated = "sink", false
		},
		"set authorityNodes instead": func(d *config.Description) { d.Colocate, d.Services[0].Nodes = true, 6 },
	} {
		d := described(3)
		change(&d)
		_, err := config.Generate(d)
		wantError(t, err, want)
	}
}

func TestZonesThatOnlyLookAlikeAreDistinct(t *testing.T) {
	d := described(3)
	d.Machines[0].Zone, d.Machines[1].Zone, d.Machines[2].Zone = "rack 1-11", "rack 11-1", "rack 111"
	if _, err := config.Generate(d); err != nil {
		t.Error(err)
	}
}

func TestASinkGetsOnlyItsOwnKeys(t *testing.T) {
	dir, plan := written(t, described(3))
	load := func(name string) *config.Node { return must.Get(config.Load(config.SettingsPath(dir, name))) }
	carrier := ident.Carrier{Birth: ident.NewRoot("r", 1), Ordinal: 1}
	minted := must.Get(token.Parse(must.Get(load("authority-1").Keyring()).Mint(carrier, []string{"mail", "payments"})))
	sink := must.Get(load("mail-2").Keyring())
	if err := sink.Verify(minted, "mail"); err != nil {
		t.Errorf("the sink refuses its own audience: %v", err)
	}
	for _, audience := range []string{"payments", token.Authority} {
		if err := sink.Verify(minted, audience); !errors.Is(err, reason.Unauthenticated) {
			t.Errorf("the mail sink can check, and so forge, a MAC for %s: %v", audience, err)
		}
	}

	var held []byte
	for _, path := range must.Get(filepath.Glob(filepath.Join(dir, "nodes", "mail-2", "*"))) {
		held = append(held, must.Get(os.ReadFile(path))...)
		if mode := must.Get(os.Stat(path)).Mode(); mode != 0o600 {
			t.Errorf("%s has mode %v", path, mode)
		}
	}
	secrets, encode := plan.Secrets, base64.StdEncoding.EncodeToString
	for name, secret := range map[string]string{
		"the operator key":            secrets.OperatorKey,
		"the master token key":        encode(secrets.Tokens.Keys[1]),
		"the authority's signing key": encode(secrets.Signing["authority"].Keys[1]),
		"another service's key":       encode(secrets.Signing["payments"].Keys[1]),
		"the CA's key":                strings.Split(secrets.Authorities.Keys[1].Key, "\n")[2],
	} {
		if bytes.Contains(held, []byte(secret)) {
			t.Errorf("the sink holds %s", name)
		}
	}
}

func TestTheTrustFileListsEachNodesSigner(t *testing.T) {
	dir, plan := written(t, described(3))
	trust := must.Get(certificate.ReadTrust(plan.ClusterFile(dir).TrustFile))
	for _, owner := range []string{"authority", "payments", "mail"} {
		signers, active := must.Get(config.Load(config.SettingsPath(dir, owner+"-0"))).Keys.Signers(owner)
		want := signers[active].Trusted(owner)
		if !slices.ContainsFunc(trust.Keys, func(k certificate.TrustedKey) bool {
			return k.ID == want.ID && k.Signer == owner && k.PublicKey.Equal(want.PublicKey)
		}) {
			t.Errorf("the trust file lacks the key of %s", owner)
		}
	}
}

func TestAPlanThatWasReadWritesTheSameNodes(t *testing.T) {
	dir, _ := written(t, described(3))
	again := t.TempDir()
	if err := must.Get(config.ReadPlan(dir)).Write(again); err != nil {
		t.Fatal(err)
	}
	for _, file := range []string{
		"trust.json", "ca.pem", "secrets/plan.json", "secrets/secrets.json", "nodes/mail-1/node.json",
	} {
		if !bytes.Equal(
			must.Get(os.ReadFile(filepath.Join(dir, file))),
			must.Get(os.ReadFile(filepath.Join(again, file))),
		) {
			t.Errorf("%s differs", file)
		}
	}
	if got, want := must.Get(
		config.Load(config.SettingsPath(again, "mail-1")),
	).DataDir, filepath.Join(
		again,
		"data",
		"mail-1",
	); got != want {
		t.Errorf("the data directory is %s, want %s", got, want)
	}
}

func TestLoad(t *testing.T) {
	replace := func(from, to string) func(string) string {
		return func(text string) string { return strings.Replace(text, from, to, 1) }
	}
	windows := func(text string) string { return "\ufeff" + strings.ReplaceAll(text, "\n", "\r\n") }
	dir, _ := written(t, described(3))
	otherDir, _ := written(t, described(3))
	copyOf := func(dir, node string) func(string) string {
		return func(string) string {
			return string(must.Get(os.ReadFile(filepath.Join(dir, "nodes", node, "keys.json"))))
		}
	}
	for _, c := range []struct {
		name, file string
		edit       func(string) string
		want       string
	}{
		{"saved on Windows", "node.json", windows, ""},
		{"UTF-16", "node.json", func(text string) string {
			return must.Get(unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(text))
		}, ""},
		{"misspelt name", "node.json", replace(`"dataDir"`, `"datadir"`), `node.json:6: "/datadir" is unknown`},
		{
			"repeated name", "node.json", replace(`"id"`, `"name": "x", "id"`),
			"node.json:5: this is not valid JSON: duplicate",
		},
		{
			"wrong type", "node.json", replace(`"external": true`, `"external": "yes"`),
			`"/services/0/external" has the wrong kind of value`,
		},
		{
			"newer version", "node.json", replace(`"version": 1`, `"version": 2, "new": 1`),
			"has version 2, and this program reads version 1",
		},
		{"no version", "node.json", replace(`"version": 1,`, ""), "has no version"},
		{"cut short", "node.json", func(text string) string { return text[:40] }, "not valid JSON"},
		{"plain text off loopback", "node.json", replace(`"tls": {},`, ""), "in plain text"},
		{"half a key pair", "node.json", replace(`"tls": {}`, `"tls": {"keyFile": "k"}`), "set both"},
		{"keys in the data directory", "node.json", replace(`"../../data/mail-0"`, `".."`), "holds the node's keys"},
		{
			"another way to commit", "node.json", replace(`"external": true`, `"external": false`),
			"external set to false",
		},
		{"another id", "node.json", replace(`"id": 7`, `"id": 8`), `no node "mail-0" with the id 8`},
		{"another node's keys", "keys.json", copyOf(dir, "mail-1"), "not for node 7"},
		{"another service's keys", "keys.json", copyOf(dir, "payments-0"), "no active key for the tokens of mail"},
		{"another cluster's keys", "keys.json", copyOf(otherDir, "mail-0"), "not for node 7 of cluster"},
		{"damaged map", "state.json", replace(`"sink"`, `"sunk"`), "state.json is damaged"},
	} {
		t.Run(c.name, func(t *testing.T) {
			path := filepath.Join(dir, "nodes", "mail-0", c.file)
			original := must.Get(os.ReadFile(path))
			if err := os.WriteFile(path, []byte(c.edit(string(original))), 0o600); err != nil {
				t.Fatal(err)
			}
			_, err := config.Load(config.SettingsPath(dir, "mail-0"))
			if c.want != "" {
				wantError(t, err, c.want)
			} else if err != nil {
				t.Error(err)
			}
			if err := os.WriteFile(path, original, 0o600); err != nil {
				t.Fatal(err)
			}
		})
	}
}

func TestKeysThatAnyoneCanReadAreRefused(t *testing.T) {
	dir, _ := written(t, described(3))
	if err := os.Chmod(filepath.Join(dir, "nodes", "mail-0", "keys.json"), 0o644); err != nil {
		t.Fatal(err)
	}
	_, err := config.Load(config.SettingsPath(dir, "mail-0"))
	wantError(t, err, "mode 0644", "chmod 600")
}

func TestAClusterFileWorksAfterItsDirectoryHasMoved(t *testing.T) {
	dir, plan := written(t, described(3))
	moved := filepath.Join(t.TempDir(), "restored")
	if err := errors.Join(config.WriteClusterFile(dir, plan.ClusterFile(dir)), os.Rename(dir, moved)); err != nil {
		t.Fatal(err)
	}
	file := must.Get(client.ReadClusterFile(config.ClusterFilePath(moved)))
	must.Get(certificate.ReadTrust(file.TrustFile))
	if must.Get(file.Config()).TLS == nil {
		t.Error("the CA was not read")
	}
}
