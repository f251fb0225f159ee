package replica

// CheckStores has each replica read its store, so that an idle one repairs a store that was marked as damaged.
func (n *Node) CheckStores() {
	for _, r := range n.sortedReplicas() {
		r.post(Internal, func() {
			if r.machine != nil {
				r.stores.main.MayHave(checkpointKey)
			}
		})
	}
}
