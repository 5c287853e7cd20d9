package statepb

// IsPending reports whether a restart would build the replica's store from its parent's.
func (c *Catalog) IsPending() bool {
	return c.GetState() == Catalog_STATE_PENDING || c.GetState() == Catalog_STATE_PENDING_FROZEN
}

// IsFrozen reports whether the replica has created its children, and has not ended.
func (c *Catalog) IsFrozen() bool {
	return c.GetState() == Catalog_STATE_FROZEN || c.GetState() == Catalog_STATE_PENDING_FROZEN
}

// MarkDurable records that the replica's store no longer depends on its parent's.
func (c *Catalog) MarkDurable() {
	switch c.State {
	case Catalog_STATE_PENDING:
		c.State = Catalog_STATE_ACTIVE
	case Catalog_STATE_PENDING_FROZEN:
		c.State = Catalog_STATE_FROZEN
	}
}
