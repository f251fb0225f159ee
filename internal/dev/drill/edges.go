package drill

import (
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/internal/dev/drill/load"
	"github.com/rootfence/rootfence/internal/dev/drill/workload"
)

// localEdges is one for each host, as init lays them out.
const localEdges = 3

// processesOf returns the nodes, and then the edges in the same form.
func processesOf(file *client.ClusterFile) []client.ClusterNode {
	all := file.Processes()
	for _, edge := range file.Edges {
		all = append(all, client.ClusterNode{Name: edge.Name, Role: string(workload.Edge), URL: edge.URL})
	}
	return all
}

// edgesFor returns the edges that the workload's callers go through.
func edgesFor(w *workload.Workload, file *client.ClusterFile) load.Edges {
	edges := load.Edges{}
	for _, edge := range file.Edges {
		if w.UsesEdges() {
			edges[edge.Service] = append(edges[edge.Service], edge.URL)
		}
	}
	return edges
}
