//go:build integration && linux

package kubernetes

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
)

type container struct {
	Name, Image string
	Args        []string
	Env         []struct {
		Name, Value string
		ValueFrom   struct {
			FieldRef     struct{ FieldPath string }
			SecretKeyRef *struct{ Name, Key string }
		}
	}
	VolumeMounts   []struct{ Name, MountPath string }
	ReadinessProbe struct {
		HTTPGet *struct {
			Scheme, Path string
			Port         int
		}
	}
	Lifecycle struct {
		PreStop struct{ Sleep struct{ Seconds int } }
	}
}

type item struct{ Key, Path string }

type volume struct {
	Name   string
	Secret *struct {
		SecretName  string
		Optional    bool
		DefaultMode fs.FileMode
		Items       []item
	}
	ConfigMap             *struct{ Name string }
	EmptyDir              *struct{ Medium string }
	PersistentVolumeClaim *struct{ ClaimName string }
	// Projected is taken to be a ServiceAccount's files.
	Projected *struct{}
}

func (p *pod) path(parts ...string) string {
	return filepath.Join(p.dir, p.Metadata.UID, filepath.Join(parts...))
}

func (k *kubelet) get(path string, into any) error {
	return k.api.Call(context.Background(), http.MethodGet, path, nil, into)
}

// makeSandbox gives the Pod a network with a new address, and each container a root with the image and its volumes.
func (p *pod) makeSandbox() error {
	err := shell(`flock /run ip netns add $1; ip link add name $1 up master pods type veth peer name eth0 netns $1
		ip -n $1 address add $1/16 dev eth0; ip -n $1 link set eth0 up; ip -n $1 link set lo up`, p.ip)
	sources := map[string]string{}
	for _, v := range p.Spec.Volumes {
		dir, mode := p.path("volumes", v.Name), fs.FileMode(0o755)
		if v.PersistentVolumeClaim != nil {
			var claim struct{ Metadata struct{ UID string } }
			path := "persistentvolumeclaims/" + v.PersistentVolumeClaim.ClaimName
			p.retry(context.Background(), func() error { return p.get(path, &claim) })
			dir, mode = filepath.Join(p.dir, claim.Metadata.UID), 0o770|fs.ModeSetgid
		}
		err = cmp.Or(err, os.MkdirAll(dir, 0o755))
		if v.EmptyDir != nil {
			if mode = 0o777 | fs.ModeSetgid; v.EmptyDir.Medium == "Memory" {
				err = cmp.Or(err, syscall.Mount("memory", dir, "tmpfs", 0, ""))
			}
		}
		sources[v.Name], err = dir, cmp.Or(err, os.Chown(dir, 0, p.Spec.SecurityContext.FSGroup), os.Chmod(dir, mode))
	}
	for _, c := range slices.Concat(p.Spec.InitContainers, p.Spec.Containers) {
		bind := func(from, to string) error {
			to = p.path(c.Name, to)
			return cmp.Or(os.MkdirAll(to, 0o755), syscall.Mount(from, to, "", syscall.MS_BIND, ""))
		}
		err = cmp.Or(err, shell(`cp -al "$1" "$2"; chmod 755 "$2"`, p.image.dir, p.path(c.Name)), bind("/proc", "proc"))
		for _, mount := range c.VolumeMounts {
			err = cmp.Or(err, bind(sources[mount.Name], mount.MountPath))
		}
	}
	return err
}

// command returns one that runs in the container, as the image's user.
func (p *pod) command(c container, args []string) (*exec.Cmd, error) {
	enter := []string{"--net=/run/netns/" + p.ip, "/usr/sbin/chroot", "--userspec=" + p.image.User, p.path(c.Name)}
	command := exec.Command("nsenter", append(enter, args...)...)
	command.Env = slices.Clone(p.image.Env)
	fields := map[string]string{
		"metadata.name": p.Metadata.Name, "metadata.uid": p.Metadata.UID, "spec.nodeName": p.Spec.NodeName,
	}
	for _, variable := range c.Env {
		value := cmp.Or(variable.Value, fields[variable.ValueFrom.FieldRef.FieldPath])
		if from := variable.ValueFrom.SecretKeyRef; from != nil {
			var secret struct{ Data map[string][]byte }
			if err := p.get("secrets/"+from.Name, &secret); err != nil {
				return nil, err
			}
			value = string(secret.Data[from.Key])
		}
		command.Env = append(command.Env, variable.Name+"="+value)
		for i, arg := range command.Args {
			command.Args[i] = strings.ReplaceAll(arg, "$("+variable.Name+")", value)
		}
	}
	return command, nil
}

type address struct{ IP, Hostname string }

// addresses returns those that the control plane publishes for a Service.
func (k *kubelet) addresses(service string) (found []address, err error) {
	var endpoints struct {
		Subsets []struct{ Addresses []address }
	}
	err = k.get("endpoints/"+service, &endpoints)
	for _, subset := range endpoints.Subsets {
		found = append(found, subset.Addresses...)
	}
	return found, err
}

// refreshFiles brings the volumes up to date, and the hosts files that stand in for the cluster's DNS.
func (p *pod) refreshFiles() error {
	addresses, err := p.addresses("fence-pods")
	hosts := []byte(gateway + " kubernetes.default.svc\n")
	for _, a := range addresses {
		hosts = fmt.Appendf(hosts, "%s %s.fence-pods.default.svc.cluster.local\n", a.IP, cmp.Or(a.Hostname, "unnamed"))
	}
	for _, c := range slices.Concat(p.Spec.InitContainers, p.Spec.Containers) {
		err = cmp.Or(err, p.replace(p.path(c.Name, "etc/hosts"), hosts, 0o644),
			p.replace(p.path(c.Name, "etc/nsswitch.conf"), []byte("hosts: files\n"), 0o644))
	}
	for _, v := range p.Spec.Volumes {
		err = cmp.Or(err, p.fill(v))
	}
	return err
}

func (p *pod) fill(v volume) (err error) {
	var items []item
	source, mode := struct{ Data map[string][]byte }{map[string][]byte{}}, fs.FileMode(0o644)
	switch _, noToken := os.Stat(p.path("volumes", v.Name, "token")); {
	case v.Secret != nil:
		items, mode = v.Secret.Items, v.Secret.DefaultMode
		if err = p.get("secrets/"+v.Secret.SecretName, &source); v.Secret.Optional {
			err = nil
		}
	case v.ConfigMap != nil:
		var config struct{ Data map[string]string }
		err = p.get("configmaps/"+v.ConfigMap.Name, &config)
		for key, text := range config.Data {
			source.Data[key] = []byte(text)
		}
	case v.Projected != nil && noToken != nil:
		var issued struct{ Status struct{ Token string } }
		source.Data["ca.crt"], err = os.ReadFile(p.caFile)
		path := "serviceaccounts/" + p.Spec.ServiceAccountName + "/token"
		err = errors.Join(err, p.api.Call(p.life, http.MethodPost, path, object{}, &issued))
		source.Data["token"], source.Data["namespace"] = []byte(issued.Status.Token), []byte("default")
	}
	if err != nil {
		return err
	}
	if items == nil {
		for key := range source.Data {
			items = append(items, item{key, key})
		}
	}
	for _, i := range items {
		content, ok := source.Data[i.Key]
		if !ok {
			return fmt.Errorf("the volume %s lacks %s", v.Name, i.Key)
		}
		err = cmp.Or(err, p.replace(p.path("volumes", v.Name, i.Path), content, mode))
	}
	return err
}

func (p *pod) replace(path string, content []byte, mode fs.FileMode) error {
	if old, err := os.ReadFile(path); err == nil && bytes.Equal(old, content) {
		return nil
	}
	return cmp.Or(os.MkdirAll(filepath.Dir(path), 0o755), os.WriteFile(path+".new", content, mode),
		os.Chown(path+".new", 0, p.Spec.SecurityContext.FSGroup), os.Rename(path+".new", path))
}
