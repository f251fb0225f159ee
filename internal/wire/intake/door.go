package intake

// Door is the way to a Backend. A process has one, which all its ports share. It is safe for concurrent use.
type Door struct{ backend Backend }

// NewDoor returns a door to the backend.
func NewDoor(backend Backend) *Door { return &Door{backend} }

// Take sees that each call is answered once. It does not block. It may change the batch, and keeps no part of it.
func (d *Door) Take(batch *Batch) {
	if len(batch.Calls) > 0 {
		d.backend.Take(batch)
	}
}
