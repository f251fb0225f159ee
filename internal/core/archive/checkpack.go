package archive

import "github.com/rootfence/rootfence/internal/wire/pb"

// CheckPack reads all of the pack that has one of a group's items, and compares it with its name.
func CheckPack(store Store, group string, at *pb.Location) error {
	return Folder{Store: store, Generation: at.Generation, Group: group}.checkPack(at.Pack)
}
