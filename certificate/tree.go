package certificate

import (
	"bufio"
	"fmt"
	"io"
	"strings"
)

const (
	// treeCarriers is how many carriers, nearest the root first, a tree shows before it folds settled ones.
	treeCarriers = 200
	// treeIndent is the deepest level that is indented further.
	treeIndent = 16
	// summaryItems is how many waits, grounds and amendments a summary names, of each.
	summaryItems = 20
)

// WriteSummary writes the verdict, who revoked and why, the counts, what they stand on, and what is waited for.
func (c *Certificate) WriteSummary(w io.Writer) error {
	state := "final"
	if c.Incomplete != nil {
		state = "final, incomplete: " + WhyIncomplete
	} else if c.Forced {
		state = "final, forced: an operator abandoned a permit, so the revoke was not acknowledged"
	} else if !c.Final {
		state = "provisional"
	}
	out := bufio.NewWriter(w)
	line := func(label, text string) { fmt.Fprintf(out, "%-10s %s\n", label, Printable(strings.TrimSpace(text))) }
	if s := c.Stop; s != nil {
		switch {
		case s.IsSeal():
			line("seal", c.Root+", of carriers that had finished or were stopped")
		case s.Rest != "":
			line("stop", fmt.Sprintf("%s, of carrier %s and only some of its descendants", c.Root, s.Carrier))
			line("partial", "the rest are in the certificate of a later stop of that carrier, or in the epoch's")
		default:
			line("stop", fmt.Sprintf("%s, of carrier %s and its descendants", c.Root, s.Carrier))
		}
		line("under", fmt.Sprintf("%s, epoch %d, whose other carriers this does NOT cover", s.Root, s.Epoch))
		if s.Part {
			line("part", "the carrier has had other roots, which this does NOT cover; verify the incident's bundle")
		}
	} else {
		line("root", fmt.Sprintf("%s, epoch %d", c.Root, c.Epoch))
	}
	line("verdict", fmt.Sprintf("%s (%s)", c.Verdict, state))
	line("revoked", fmt.Sprintf("%s by %s", c.RevokedAt, c.RevokedBy))
	if c.Reason != "" {
		line("reason", c.Reason)
	}
	if lost := c.Incomplete; lost != nil {
		line("unknown", fmt.Sprintf("what happened in the cluster %s after %s", lost.Cluster, lost.KnownUntil))
		line("effects", "not counted; the ledger's export has those that reached the archive")
	}
	if len(c.Observed) > 0 {
		line("observed", strings.Join(c.Observed, ", ")+": not fully fenced, since requests without a token could pass")
	}
	line("carriers", c.Counts.String())
	if c.Seals != nil {
		line("seals", "carriers that were sealed earlier are listed by "+c.Seals.Last+", and by the seals before it")
	}
	writeSome(line, "stands on", c.Grounds)
	if c.Follows != "" {
		line("follows", fmt.Sprintf("revision %d, whose SHA-256 is %s", c.Revision-1, c.Follows))
	}
	writeSome(line, "amends", c.Amendments)
	writeSome(line, "waits for", c.WaitingOn)
	return out.Flush()
}

func writeSome[T fmt.Stringer](line func(label, text string), label string, items []T) {
	for _, item := range items[:min(len(items), summaryItems)] {
		line(label, item.String())
	}
	if len(items) > summaryItems {
		line(label, fmt.Sprintf("%d more", len(items)-summaryItems))
	}
}

// WriteTree writes the summary, and then the carriers as a delegation tree.
// Every rebound or indeterminate carrier is shown, with its ancestors. In a
// large manifest, the others that are far from the root are folded into counts.
func (c *Certificate) WriteTree(w io.Writer) error {
	if err := c.WriteSummary(w); err != nil {
		return err
	}
	out := bufio.NewWriter(w)
	fmt.Fprintf(out, "\n%s/%d\n", Printable(c.Root), c.Epoch)
	c.growTree().writeChildren(out, "", 1)
	return out.Flush()
}

type treeNode struct {
	carrier  *Carrier
	parent   *treeNode
	children []*treeNode
	adopted  bool
	shown    bool
	// subtree counts the carrier and its descendants.
	subtree Counts
}

func (c *Certificate) growTree() *treeNode {
	top := new(treeNode)
	order := c.linkTree(top)
	for i := len(order) - 1; i >= 0; i-- {
		n := order[i]
		n.subtree.Add(n.carrier.counts())
		n.parent.subtree.Add(n.subtree)
		n.shown = i < treeCarriers || n.subtree.Rebound+n.subtree.Indeterminate > 0
	}
	return top
}

// linkTree hangs every carrier under top, and returns them breadth first.
func (c *Certificate) linkTree(top *treeNode) []*treeNode {
	own := fmt.Sprintf("%s/%d", c.Root, c.Epoch)
	if c.Stop != nil {
		own = fmt.Sprintf("%s/%d", c.Stop.Root, c.Stop.Epoch)
	}
	nodes := make([]treeNode, len(c.Carriers))
	listed, byParent := map[string]bool{}, map[string][]*treeNode{}
	for i := range c.Carriers {
		carrier := &c.Carriers[i]
		birth := carrier.ID[:max(0, strings.LastIndexByte(carrier.ID, '/'))]
		nodes[i] = treeNode{carrier: carrier, adopted: birth != own}
		listed[carrier.ID], byParent[carrier.Parent] = true, append(byParent[carrier.Parent], &nodes[i])
	}
	var order []*treeNode
	link := func(parent, n *treeNode) {
		if n.parent == nil {
			n.parent, parent.children, order = parent, append(parent.children, n), append(order, n)
		}
	}
	for i := range nodes {
		if !listed[nodes[i].carrier.Parent] {
			link(top, &nodes[i])
		}
	}
	for visited, spare := 0, 0; visited < len(nodes); visited++ {
		// Only a cycle of parents leaves a carrier unreached. It must still be shown.
		for ; visited == len(order); spare++ {
			link(top, &nodes[spare])
		}
		for _, child := range byParent[order[visited].carrier.ID] {
			link(order[visited], child)
		}
	}
	return order
}

func (n *treeNode) writeChildren(out io.Writer, indent string, depth int) {
	var shown []*treeNode
	var folded Counts
	for _, child := range n.children {
		if child.shown {
			shown = append(shown, child)
		} else {
			folded.Add(child.subtree)
		}
	}
	level := ""
	if depth > treeIndent {
		level = fmt.Sprintf("[depth %d] ", depth)
	}
	for i, child := range shown {
		branch, below := "├─ ", "│  "
		if i == len(shown)-1 && folded == (Counts{}) {
			branch, below = "└─ ", "   "
		}
		if depth > treeIndent {
			below = ""
		}
		fmt.Fprintf(out, "%s%s%s%s\n", indent, branch, level, child.describe())
		child.writeChildren(out, indent+below, depth+1)
	}
	if folded != (Counts{}) {
		fmt.Fprintf(out, "%s└─ %s%d more: %s\n", indent, level, folded.AcceptedBeforeCut+folded.Rejected, folded)
	}
}

func (n *treeNode) describe() string {
	kind := n.carrier.Kind
	if n.adopted {
		kind = "adopted " + kind
	}
	return Printable(fmt.Sprintf("%s (%s %s): ", n.carrier.Name, kind, n.carrier.ID)) + n.carrier.finding()
}
