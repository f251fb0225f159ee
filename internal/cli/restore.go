package cli

import (
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/base/secreturl"
	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/internal/server/generations"
	"github.com/rootfence/rootfence/internal/wire/declared"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/selector"
	"github.com/rootfence/rootfence/internal/wire/stopreport"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

// followKeysUsage is of a switch that lets an old trust file do. It is off, since a key that was removed from the file
// would be believed again. Turn it on if the newest file is lost, and no key has leaked.
// See journal/bugs/archive/removed-key-comes-back.md.
const followKeysUsage = "if the trust file is old, believe the keys that came after its own too; " +
	"never after a key has leaked"

// stoppedUsage is of a switch that lets a restore pass over the old nodes that do not answer. It is off, since such a
// node may only be cut off, and would go on serving. Turn it on once you know that all have stopped.
// See journal/restore-looks-first.md.
const stoppedUsage = "you know that every node of the lost cluster has stopped, and is not only out of reach"

// withoutClaimUsage is of a switch that lets a restore from a backup leave the cluster's own archive as it is. It is
// off, since the old nodes would serve if they were started again. Turn it on once they cannot.
// See journal/bugs/archive/old-cluster-acts-after-restore.md.
const withoutClaimUsage = "the old cluster's own archive is lost for good or has a new address, or its disks are erased"

// addRestoreFlags leaves r.OldNodes as it is, unless the operator gives their word.
func addRestoreFlags(command *cobra.Command, r *generations.Restore) {
	flags := command.Flags()
	flags.StringVar(&r.Location, "restore-from", "",
		"take the place of a lost cluster, whose archive is at this `DIR` or s3:// URL")
	flags.StringArrayVar(&r.Also, "also-from", nil,
		"if the archive has been moved, its other `DIR` or s3:// URL; the place with the most history is taken")
	flags.StringVar(&r.TrustFile, "trust", "", "the lost cluster's newest trust.json `FILE`: believe only its keys")
	flags.BoolVar(&r.FollowKeys, "follow-keys", false, followKeysUsage)
	unpinned := flags.Bool("without-trust", false,
		"if no trust.json is left, believe the archive's own keys, which whoever can write to it can change")
	flags.BoolVar(&r.Older, "older-point", false,
		"if the newest restore point is not whole, or the archive moved to a place that is lost, restore an older one")
	stopped := flags.Bool("old-nodes-stopped", false, stoppedUsage)
	flags.BoolVar(&r.WithoutClaim, "without-claim", false, withoutClaimUsage)
	rehearse := flags.Bool("rehearse", false, "restore into another archive, and leave the old cluster alone")
	command.PreRunE = func(*cobra.Command, []string) error {
		if *stopped {
			r.OldNodes = generations.SilenceVouchedFor
		} else if *rehearse {
			r.OldNodes = generations.SilenceIgnored
		}
		switch pinned := flags.Changed("trust"); {
		case r.Location == "" && (pinned || r.Older || r.FollowKeys || *unpinned || *stopped || *rehearse ||
			r.WithoutClaim || len(r.Also) > 0):
			return errors.New("--trust, --follow-keys, --without-trust, --older-point, --also-from, --rehearse, " +
				"--without-claim and --old-nodes-stopped are for a restore; add --restore-from")
		case *stopped && *rehearse:
			return errors.New("--old-nodes-stopped takes the old cluster's place, and --rehearse leaves it alone; " +
				"leave one out")
		case slices.Contains(r.Also, ""):
			return errors.New("--also-from is empty; give it the archive's other place")
		case pinned && r.TrustFile == "":
			return errors.New("--trust is empty; give it the lost cluster's trust.json")
		case *unpinned && (pinned || r.FollowKeys):
			return errors.New("--without-trust goes with neither --trust nor --follow-keys; leave it out")
		case r.Location != "" && !pinned && !*unpinned:
			return errors.New("a restore needs the lost cluster's keys; give --trust its trust.json or, " +
				"if no copy is left, add --without-trust")
		}
		return nil
	}
}

// shownMissing bounds the lost objects that a restore names.
const shownMissing = 20

// writeRestored says what an operator must know of a cluster that has taken a lost one's place.
func writeRestored(w io.Writer, s *generations.Source) {
	if s == nil {
		return
	}
	say(w, "Restored from the cluster %s, whose history is known until %s.",
		s.Map.ClusterId, timeText(s.KnownUntilMs()))
	if s.PassedOver {
		say(w, "The archive has later history, which is not whole and was left out.")
	}
	if s.MovedTo != "" {
		say(w, "The archive was being moved to %s. Any history there was left out.", s.MovedTo)
	}
	for _, other := range s.Others {
		say(w, "%s was compared with %s, which was restored.", other, s.Location)
	}
	if s.CopiedTo != "" {
		say(w, "The archive was copied to %s, which the new cluster uses.", s.CopiedTo)
	}
	switch {
	case s.Rehearsal:
		say(w, "%s was NOT taken over. Old nodes stop only if the copy's place is their own archive.", s.Location)
	case s.NotClaimed[s.Location] == nil:
		say(w, "%s was taken over. Never start the old nodes again.", s.Location)
	}
	for _, place := range slices.Sorted(maps.Keys(s.NotClaimed)) {
		say(w, "%s was NOT taken over, so erase the old nodes' disks, or they could start again: %v",
			place, s.NotClaimed[place])
	}
	if s.Rehearsal {
		say(w, "This is a rehearsal, so the old cluster may still run, and its tokens act there. Give the new")
		say(w, "cluster no real work. To take the old one's place, restore again with --old-nodes-stopped.")
	}
	say(w, "In the new cluster all its roots have ended, and none of its tokens and API keys works. Roots that had no")
	say(w, "certificate are forced, and get an incomplete one: see `rootfence root list --state forced`.")
	say(w, "A block from after that time may be missing, so check `rootfence blocks` first.")
	if topology.Version(s.Map.ClusterVersion) < topology.FifthVersion {
		say(w, "That cluster was below version 5, so its archive lacks the calls that were open, however old, and the")
		say(w, "webhooks' undelivered events. Such a call may have acted, or may yet: compare with your upstreams.")
	}
	writeGaps(w, s)
	if !s.Pinned {
		say(w, "")
		say(w, "Without --trust, the archive's own keys were believed. Anyone who can write to it can change them,")
		say(w, "so compare these fingerprints with each publicKey in the lost cluster's trust.json:")
		for keys := s.Keys; keys != nil; keys = keys.Earlier {
			for _, k := range keys.Keys {
				say(w, "  %s %s %s", keys.Cluster, k.ID, base64.StdEncoding.EncodeToString(k.PublicKey))
			}
		}
	}
	say(w, "")
	say(w, "Services have the description's settings, and the lost cluster's --allow lists. None is in observe mode.")
	saySuspended(w, s.Suspensions)
	say(w, "No declaration was applied, not even the description's, nor a resolver that the lost cluster had replaced.")
	for _, hook := range s.KeptWebhooks() {
		say(w, "The events of the webhook %s wait until you set its URL, or remove it.", hook.Name)
	}
	for _, provider := range s.KeptProviders() {
		say(w, "The identity provider %s is set as it was.", provider.Name)
	}
	if len(s.Trusts) > 0 {
		say(w, "No identity's token works until you add its trust again. Keep the order, which decides its name.")
	}
	if s.Number == 0 {
		say(w, "This archive has no restore point, so its map is not signed, and it lacks what `service set` changed,")
		say(w, "the webhooks and the providers. Set those up again.")
	}
	if commands := setupCommands(s.RestorePoint); len(commands) > 0 {
		say(w, "The lost cluster had these. Check each, and run it before you reauthorize a root:")
		writeCommands(w, commands)
	}
	say(w, "")
}

func writeGaps(w io.Writer, s *generations.Source) {
	for _, gap := range s.Gaps.Gaps {
		g := s.Layout.Group(topology.GroupID(gap.Group))
		if s.Position(g.ID).Last == nil {
			say(w, "Nothing of %s had reached the archive, so all its rows and state are lost.", g.Name)
		} else if s.Number != 0 || gap.Stale {
			say(w, "%s was behind, so its rows and state after %s are lost.", g.Name, timeText(gap.AfterMs))
		}
		if gap.BeforeMs != 0 {
			say(w, "%s lacks the rows from before %s of roots that were live.", g.Name, timeText(gap.BeforeMs))
		}
	}
	if s.MovedFrom != "" {
		say(w, "Keep %s. The archive was moved from there, and that place may have what this one lacks.", s.MovedFrom)
	}
	if len(s.LostEvents) > 0 {
		say(w, "")
		say(w, "The archive has lost events about the cluster's setup, and the new audit log says where:")
		writeList(w, s.LostEvents[:min(len(s.LostEvents), shownMissing)])
	}
	if len(s.Missing) > 0 {
		say(w, "")
		say(w, "The archive lacks %d objects. Until they are put back, the certificates and exports that need them",
			len(s.Missing))
		say(w, "are UNAVAILABLE. `rootfence archive check` names their roots.")
		writeList(w, s.Missing[:min(len(s.Missing), shownMissing)])
	}
}

// writeCommands makes a comment of each command that would not do as it is, and of those that must come after it.
func writeCommands(w io.Writer, commands [][]string) {
	var heldBack []string
	for _, words := range commands {
		line := "rootfence"
		for _, word := range words {
			line += " " + stopreport.ShellQuote(word)
		}
		var needs []string
		if heldBack != nil && mustFollow(words, heldBack) {
			needs = append(needs, "run the command above")
		}
		if strings.Contains(line, secreturl.Hidden) {
			needs = append(needs, "put back what is "+secreturl.Hidden)
		}
		if len(needs) > 0 {
			line, heldBack = "# "+line+"    # first "+strings.Join(needs, ", and "), words
		}
		say(w, "  %s", line)
	}
}

// mustFollow reports that a command means something else without an earlier one. A declaration is about the upstream
// that is set, and the order of the trusts decides an identity's name.
func mustFollow(command, earlier []string) bool {
	noun, name := command[0], command[2]
	return noun == earlier[0] && (noun == "identity" || noun == "service" && name == earlier[2])
}

// setupCommands returns the commands that would set a cluster up as the restore point's was.
func setupCommands(p *pb.RestorePoint) (commands [][]string) {
	add := func(flags []string, words ...string) {
		if len(flags) > 0 {
			commands = append(commands, append(words, flags...))
		}
	}
	for _, service := range p.Map.Services {
		settings, isDeclaredOfIt := settingsIn(p, service.Name)
		// A new upstream inherits no declaration, so those come second.
		add(flagsOf(settings.ProtoReflect()), "service", "set", service.Name)
		if isDeclaredOfIt {
			add(flagsOf(service.Declarations.ProtoReflect()), "service", "declare", service.Name)
		}
	}
	for _, webhook := range p.Webhooks {
		add([]string{webhook.Url}, "webhook", "set", webhook.Name)
	}
	for _, provider := range p.Providers {
		add(flagsOf(provider.ProtoReflect()), "provider", "set", provider.Name)
	}
	for _, trust := range p.Trusts {
		add(flagsOf(trust.ProtoReflect()), "identity", "trust", trust.Name)
	}
	return commands
}

// settingsIn returns the settings that were in force for a service, and whether its declarations were about them.
func settingsIn(p *pb.RestorePoint, service string) (_ *apiv1.ProxySettings, isDeclaredOfIt bool) {
	var configured *pb.ServiceSetup
	for _, setup := range p.Services {
		if setup.Service == service && setup.Handler == local.HandlerHTTP {
			configured = setup
		}
	}
	changed := &pb.ServiceSetup{}
	for _, changes := range p.Changes {
		if changes.Service == service {
			proto.Merge(changed, changes)
		}
	}
	first, last, set := changed.UpstreamDigest, configured.GetUpstreamDigest(), changed.Settings.GetUpstream()
	// Two upstreams may also differ in just what is hidden.
	edited := first != "" && last != "" && first != last || strings.Contains(set, secreturl.Hidden)
	return declared.InForce(configured.GetSettings(), changed.Settings, edited), !edited || set != ""
}

// otherFlags has the fields whose flag is not spelled as they are. One without a flag has "".
var otherFlags = map[protoreflect.Name]string{
	"name": "", "former": "", "final_statuses": "final-status", "not_processed_statuses": "not-processed-status",
	"former_headers": "", "configured_headers": "", "audiences": "audience", "events": "event",
	"not_sent_headers": "not-sent-header", "subjects": "subject", "claims": "claim", "roles": "role",
	"labels": "label", "scopes": "scope", "ca_pem": "ca-file", "reads_start_no_helpers": "",
}

func flagOf(field protoreflect.FieldDescriptor) string {
	if flag, other := otherFlags[field.Name()]; other || field.FullName() == "rootfence.v1.Declarations.upstream" {
		return flag
	}
	flag := strings.ReplaceAll(strings.TrimSuffix(string(field.Name()), "_ms"), "_", "-")
	if field.Parent().Name() == "Jobs" {
		return "job-" + flag
	}
	return flag
}

// singleFields have one value, which their flags read as a list of one.
var singleFields = []protoreflect.Name{
	"issuer", "audience", "name_claim", "email_label", "subject_label", "session_label",
}

// spellOne keeps a value with a comma from being read as two, each of which would be allowed, trusted or final.
func spellOne(value protoreflect.Value) string { return selector.SpellList([]string{value.String()}) }

// flagsOf spells the fields that are set, so that a new setting is printed without a change here.
func flagsOf(message protoreflect.Message) (words []string) {
	fields := message.Descriptor().Fields()
	for i := range fields.Len() {
		field := fields.Get(i)
		flag, value := "--"+flagOf(field), message.Get(field)
		switch {
		case flag == "--" || !message.Has(field):
		case field.IsList():
			for j := range value.List().Len() {
				if item := spellOne(value.List().Get(j)); !slices.Contains(words, flag+"="+item) {
					words = append(words, flag+"="+item)
				}
			}
		case field.IsMap():
			pairs := map[string]string{}
			for name, item := range value.Map().Range {
				pairs[name.String()] = item.String()
			}
			words = append(words, flag+"="+selector.Spell(pairs))
		case field.Message() != nil:
			words = append(words, flagsOf(value.Message())...)
		case field.Kind() == protoreflect.BoolKind:
			words = append(words, flag)
		case strings.HasSuffix(string(field.Name()), "_ms"):
			words = append(words, flag, fmt.Sprint(time.Duration(value.Uint())*time.Millisecond))
		case slices.Contains(singleFields, field.Name()):
			words = append(words, flag, spellOne(value))
		default:
			words = append(words, flag, value.String())
		}
	}
	return words
}
