package pb

// IsTombstone reports that the shard has only a few facts about the epoch, and the archive has the rest.
func (r *RootRecord) IsTombstone() bool { return r.GetResidence() == Residence_RESIDENCE_ARCHIVED }

// HasLeft reports that the evidence is only in the archive, and that nothing about the epoch changes any more.
func (r *RootRecord) HasLeft() bool { return r.GetResidence() != Residence_RESIDENCE_LOCAL }

// IsRecalled reports that an epoch which has left is back, in whole or in part.
func (r *RootRecord) IsRecalled() bool { return !r.IsTombstone() || r.RecalledPieces > 0 }
