//! Who belongs to the fleet: nodes, invites and rights.
